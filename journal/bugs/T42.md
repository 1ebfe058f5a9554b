# T42: `build` and `send` count none of an open file whose writer uses `pwrite`, and exit 0

- Found by: an independent tester of the fixes to taps and captures.
- Promise: CAP-1 and CLI-7: a file is counted whole or refused, and one that is cut short is reported.
- How it showed: A file with 5,000 packets is still open in a writer that uses `pwrite`. `build` says nothing of it, exits 0 and publishes the day without them. `send` prints "0 packets" and exits 0. Release 0.5.0 counted all.
- Cause: `_writers_offset` in `capture/writers.py` takes the least descriptor offset for the writer's progress. It stays 0 with `pwrite` or `mmap`, or if any other process has the file open for reading and writing. `State.of` then gives a size of 0, which is an empty capture.
- Fix: `send` and `build` refuse an open file that has anything but zeros beyond its writer, unless it is seen to grow. Such bytes may be the writer's own or an older capture's, and nothing tells which. An offset of 0 in a file with content says nothing, so the watcher names the file and waits for it to grow or be closed.
- Cost: A quiet `pwrite` writer's open file is refused, where 0.5.0 counted it. So is one that `rsync --inplace` is overwriting. Reserved zeros are read once.
- Test: `test_packets_beyond_a_still_writers_offset_get_their_file_refused`, in `tests/client/test_open_files.py`. The test in which `send` stopped silently at the writer's offset asserted this bug. It asks for a refusal, and a second one covers reserved room.
