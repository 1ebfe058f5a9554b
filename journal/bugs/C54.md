# C54: a piece larger than half of the reserve was refused for good, and `health` said ok

- **Found by** an independent tester of the fixes to storage.
- **How it showed:** Three disks of 80 MB held 46 MB of published captures. A file of 40 MB, in pieces of 10 MB, was never taken.
- **Cause:** Its pieces were refused just short of the mark at which a disk is full, and only full disks had room made.
- **Fix:** Room is also made for a file whose sender asks for it: see [the rule for room](../lack-of-room.md). `health` has the kind `unfit-file`.
- **Cost:** A file that runs out of room is read once more, and sent again from its beginning. Reports of progress rest while room is made.
- **Test:** `test_room_is_made_for_pieces_larger_than_half_of_the_reserve` and `test_room_is_made_for_a_large_file_while_small_ones_keep_coming`, in `tests/placement/test_room.py`, and `test_a_tap_gets_room_for_a_new_file_with_large_pieces_and_none_for_a_duplicate`, in `tests/cluster/test_quotas.py`.
