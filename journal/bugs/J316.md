# J316: Full disks stay full if the oldest day's bytes exceed the reserve

- **Found by** the project's own records.
- **How it showed:** In the simulation, disks filled before a published day had its bytes. Its passes failed for lack of room, so its captures stayed and uploads stopped. `health` gave that cause.
- **Cause:** Captures go only once their bytes are stored, and the reserve is sized only by matrices that exist.
- **Fix:** Partial. If no day with published captures has its bytes, uploads leave room for the oldest one's: three times its packets' matrix, and at most what its captures take (`room_estimates.owed_share`). That has no limit of 15%, since it ends with the pass. Repairs don't leave that room.
- **What remains:** The disks were full before the day was published, or its bytes need more than its captures take. In the test, a disk of 97 kB has 17 kB free, and the packets' matrix alone has 20 kB. Nothing can go but the captures that the pass must read. Letting captures go step by step behind the pass was weighed and not built: such a day could never start its bytes afresh, and a day of one file would gain nothing. More room ends the wait.
- **Tried since:** [Giving up the links' leaves](../lack-of-room.md#what-j316-and-c162-have-in-common), which gained too little. Fast uploads alone can fill small disks so.
- **Cost:** On disks that hold little more than one day, uploads may pause from its publication until its bytes are stored.
- **Test:** `test_captures_make_room_though_the_bytes_that_their_day_owes_are_large` in `tests/placement/test_room_in_time.py`. Its case with disks that are full already is an expected failure.
