# C34: a move that was under way when the disks filled stopped the cluster for good

- **Found by** an independent tester of the fixes to storage.
- **How it showed:** Uploads stopped while five disks were being evened out. `health` said "no capture is deleted early: copies are being moved", and nothing moved.
- **Cause:** Uploads took the room that a move had counted on. Captures waited for the move, and the move for room.
- **Fix:** Only a move that has room to end holds up the expiry. Two like cases went with it. Stripes that lack places only because disks are full don't hold it up either, and uploads count as stopped when the nodes with room share no group.
- **Cost:** A day's captures may go though a part of the move would have made room.
- **Test:** `test_room_is_made_though_a_move_has_lost_the_room_that_it_counted_on` and `test_uploads_have_stopped_if_the_nodes_with_room_share_no_group`, in `tests/placement/test_room.py`. The case of the stripes was found by reading, and has no test of its own.
