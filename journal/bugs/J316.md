# J316: Full disks stay full if the oldest day's bytes exceed the reserve

- **Found by** the project's own records.
- **How it showed:** In the simulation, disks filled before a published day had its bytes. Its passes failed for lack of room, so its captures stayed and uploads stopped. `health` gave that cause.
- **Cause:** Captures go only once their bytes are stored, and the reserve is sized only by matrices that exist.
- **Fix:** None yet, and none was tried. The reserve could grow with the matrices that are owed, but it stops at 15% of a disk, as for [C162](C162.md). More room ends the wait.
- **Cost:** None.
- **Test:** `test_captures_make_room_though_the_bytes_that_their_day_owes_are_large` in `tests/placement/test_room_in_time.py` is an expected failure.
