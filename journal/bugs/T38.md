# T38: A folder that has counted a spoiled copy refuses the sound file under that name for good

Status: open. Rank 3, promise.

- Found by: an independent tester of the clients and connectors.
- Promise: CLI-5 and SEND-3.
- How it shows: The first copy of a file has 1,000 of its 3,000 packets, and stale bytes in the last. It is built, and then copied again. Every later `build` refuses the sound file, publishes nothing, and says that it may have been counted already, which is false for 2,000 packets. A folder has no `delete`.
- Cause: `compare` in `work/comparing.py` needs the earlier capture's bytes to find where the two part, and a folder has only the path, which now holds the other file.
- Suggested fix: Let a folder replace a receipt whose path has a relative in its place, by counting that day again. At least say that the way out is a new `--out`.
- Script: `tests/finds/taps/t38_repaired_file_refused_for_good.py`.
