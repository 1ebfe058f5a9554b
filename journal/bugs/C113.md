# C113: on tiny disks, a file that one node counts whole seemed to fit and was refused again

- **Found by** a developer, when one more commit changed the schedule of a test.
- **How it showed:** Room was made for a file's six shards. None of their nodes could then count it, and no more room was made.
- **Cause:** A file of 4 to 16 MiB is striped, but counted on one node, which fetches each other piece in turn. The estimate of whether it fits left that piece out.
- **Fix:** It counts as much of that piece as the reserve doesn't hold (`control/crowding.py`). That is nothing on disks of 40 MB or more.
- **Cost:** None.
- **Test:** `test_room_is_made_for_pieces_larger_than_half_of_the_reserve`, in `tests/placement/test_room.py`. Without the fix it fails under one schedule of four.
