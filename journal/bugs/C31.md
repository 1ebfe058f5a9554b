# C31: on full disks, each stray day stopped the uploads for another 10 s

- **Found by** an independent tester of the fixes to storage.
- **How it showed:** One small file had a packet in each of 100 days of 1970. When the disks filled, those lost their captures one by one, which freed nothing, and no file would have been taken for 20 minutes.
- **Cause:** One day expired at a time, whatever it held, and each day was credited with the whole of a file that others kept too.
- **Fix:** The oldest days go in one step, up to the first with which there will be room. A file counts only with the last day that keeps it. See [lack of room](../lack-of-room.md).
- **Cost:** None.
- **Test:** `test_days_that_free_nothing_do_not_put_off_the_one_that_makes_room`, in `tests/placement/test_room.py`.
