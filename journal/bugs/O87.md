# O87: a restore forgets that an old catalog let captures go, and takes them for lost

- **Found by** an independent tester of restores and upgrades. It is a variant of [O57](O57.md).
- **Promise:** A restore adds an old catalog's deletions, and `health` exits 2 for lost data only if something is lost (docs/operations.md).
- **How it showed:** A day is published before the histories part. The old catalog runs `delete DAY --captures`. After "Restored.", `health` exits 2, and says that the day has too few copies of those files. The matrix is exact.
- **Cause:** If the side history has made no new matrix, or the first one's covers it, the first history's day stands. `_merge_day` in `control/merging.py` then keeps its `expired`, and ignores the other's, whose bytes are gone.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o87_expiry_of_side_history_forgotten.py`.
