# O87: a restore forgets that an old catalog let captures go, and takes them for lost

- **Found by** an independent tester of restores and upgrades. It is a variant of [O57](O57.md).
- **Promise:** A restore adds an old catalog's deletions, and `health` exits 2 for lost data only if something is lost (docs/operations.md).
- **How it showed:** A day is published before the histories part. The old catalog runs `delete DAY --captures`. After "Restored.", `health` exits 2, and says that the day has too few copies of those files. The matrix is exact.
- **Cause:** If the side history has made no new matrix, or the first one's covers it, the first history's day stands. `_merge_day` in `control/merging.py` then keeps its `expired`, and ignores the other's, whose bytes are gone.
- **Fix:** If the other history has the very matrix that stands, and has let its captures go, they count as expired. If the matrices differ, the one that stands was never seen to be safe without them, so `health` rightly reports those that are gone, and `delete --captures` ends that.
- **Cost:** None.
- **Test:** `test_captures_that_the_side_history_has_let_go_are_not_taken_for_lost`, in `tests/simulation/test_restored_expiry.py`. The tester's script passes.
