# C57: on full disks, a day that had not begun lost its captures

- **Found by** an independent tester of the fixes to storage, by reading. The test then showed it.
- **How it showed:** A day was published with stray packets two days early, and the disks filled. Its captures went, so it could never be rebuilt with its real ones.
- **Cause:** The guard for such a day compared its start with the time before which captures expire, which is infinite on full disks.
- **Fix:** It is compared with the present too.
- **Cost:** None.
- **Test:** `test_a_day_that_has_not_begun_keeps_its_captures_on_full_disks`, in `tests/placement/test_room.py`.
