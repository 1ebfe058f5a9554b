# R25: With PYTHONUNBUFFERED set, a short write silently drops part of a result

Status: open. Rank 1, wrong answer.

- Found by: an independent tester of the clients and connectors.
- Promise: EXP-1, READ-1 and CLI-1. docs/exports.md says to check the exit status of a piped export.
- How it shows: Containers and service units often set `PYTHONUNBUFFERED=1`. An `export`, `query --json` or `packets --out -` that is stopped and continued while its pipe is full, as by Ctrl-Z and `fg`, then exits 0 with a part missing: 64,471 of 609,239 bytes. An `export > FILE` that runs out of room in its last write exits 0 with half of the file.
- Cause: With that variable `sys.stdout.buffer` is a raw file, whose `write` may take only some of the bytes. `writing` in `analysis/export/output.py`, `print_cells` in `cli/reading.py` and `print_json_list` in `cli/common.py` ignore its result, and so does the text layer above it.
- Suggested fix: In `cli/main.py`, put a buffered writer under `sys.stdout` if it has none, and flush where a line must come at once.
- Script: `tests/finds/readers/r25_unbuffered_output_drops_cells.py`.
