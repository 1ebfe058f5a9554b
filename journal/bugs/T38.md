# T38: A folder that has counted a spoiled copy refuses the sound file under that name for good

Status: closed. The refusal is right, and there is now a way on.

- Found by: an independent tester of the clients and connectors.
- Promise: CLI-5 and SEND-3.
- How it showed: The first copy of a file has 1,000 of its 3,000 packets, and stale bytes in the last. It is built, and then copied again. Every later `build` refuses the sound file, publishes nothing, and says that it may have been counted already, which is false for 2,000 packets. A folder has no `delete`.
- Cause: `compare` in `work/comparing.py` needs the earlier capture's bytes to find where the two part, and a folder has only the path, which now holds the other file.
- The fix in 0.6.0: Stale bytes after a cut can spoil only the last packet that counts, so a census now has the identity before that packet. The comparison tries that place first. A cluster too can now take the sound file after the spoiled copy has expired.
- What that left: A copy that differs further from its end, or that an earlier release read, can't be compared once it is overwritten. The refusal says that the way out is a new folder. Finding such a fork would take an identity for every packet, and replacing the earlier receipt could lose real packets.
- Why the rest can't be fixed from what a folder keeps: Two copies whose payloads are spoiled at packets 120 and 150 leave the same cells, and hashes that say only that they differ from the sound file. The rule gives them different sums. Taking the sound file would be a guess, so it is refused.
- Cost: 16 bytes in each receipt, and one more reading of a piece for two captures that part elsewhere.
- **Fix:** `hypersum delete DAY` works on a folder, and the refusal names it. The day is then built again from the sound file.
- **Test:** `test_a_spoiled_copy_keeps_the_sound_file_out_only_until_its_day_is_deleted`, in `tests/build/test_mishaps.py`.
