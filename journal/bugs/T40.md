# T40: One file of a quiet tap counts as several

Status: open. Rank 3, promise.

- Found by: an independent tester of the clients and connectors.
- Promise: SEND-13: it counts as one file.
- How it shows: The watcher sends an open file at 30 packets, at 60, and at its close with 90. `manifest` and `taps` then give 3 files. In a run with 112 files, of which many began small, a day had "240 files". Packets and cells are right.
- Cause: A file of under 100 packets is sent whole each time, and `tap_hours` in `plan/snapshot.py` counts each receipt that has no parent. By the code, so does any growing file that `send` or `build` reads twice.
- Suggested fix: Count a receipt as a file only if it continues none that the day has, which is when its `first` is 0.
- Script: `tests/finds/taps/t40_quiet_file_counts_as_several.py`.
