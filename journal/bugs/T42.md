# T42: `build` and `send` count none of an open file whose writer uses `pwrite`, and exit 0

Status: open. Rank 2, wrong answer.

- Found by: an independent tester of the fixes to taps and captures.
- Promise: CAP-1 and CLI-7: a file is counted whole or refused, and one that is cut short is reported.
- How it shows: A file with 5,000 packets is still open in a writer that uses `pwrite`. `build` says nothing of it, exits 0 and publishes the day without them. `send` prints "0 packets" and exits 0. Release 0.5.0 counted all.
- Cause: `_writers_offset` in `capture/writers.py` takes the least descriptor offset for the writer's progress. It stays 0 with `pwrite` or `mmap`, or if any other process has the file open for reading and writing. `State.of` then gives a size of 0, which is an empty capture.
- Suggested fix: Refuse the file as one that is written in place if the offset is 0 and the file isn't empty. Say so whenever bytes beyond a writer that aren't zeros are left out.
- Script: `tests/finds/taps/t42_open_file_of_a_pwrite_writer_counts_nothing.py`.
