# T38: A folder that has counted a spoiled copy refuses the sound file under that name for good

Status: open. Rank 3, promise.

- Found by: an independent tester of the clients and connectors.
- Promise: CLI-5 and SEND-3.
- How it shows: The first copy of a file has 1,000 of its 3,000 packets, and stale bytes in the last. It is built, and then copied again. Every later `build` refuses the sound file, publishes nothing, and says that it may have been counted already, which is false for 2,000 packets. A folder has no `delete`.
- Cause: `compare` in `work/comparing.py` needs the earlier capture's bytes to find where the two part, and a folder has only the path, which now holds the other file.
- What failed: Replacing the earlier receipt was thought through, and not built. Its packets after the fork may be real ones whose only record is the folder, as with a shortened file or a name that was used again, so that could lose counts.
  Counting both ends needs the place of the fork, and a folder keeps identities only at a capture's ends. A fix needs identities at more places, or a way to delete from a folder.
- So far: The refusal says that the way out is a new folder.
- Script: `tests/finds/taps/t38_repaired_file_refused_for_good.py`.
