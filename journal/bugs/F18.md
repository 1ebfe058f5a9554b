# F18: a test's full disks had room again before it began

Status: fixed, in the test.

- **Found by** a full run of CI. `test_disks_that_dwarf_the_reserve_keep_room_for_what_the_oldest_day_lacks[bytes]` in `tests/placement/test_room_in_time.py` waited in vain for captures to expire. It failed with its own seed, and with none of eight others.
- **Cause:** In that schedule a background round came between a day's two files, so the day had a replaced snapshot. The test filled the disks to within 500 bytes. The cluster then rightly let that snapshot's 6,035 bytes go, uploads went on, and no capture had to expire.
- **Fix:** The test goes on filling until the disks are still full after its pause. Its seed, pauses and assertions are as before.

Somebody who didn't write the change has read it, and found the test as strict. Its fill only sets the scene, and the assertions are as before.
