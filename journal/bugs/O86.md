# O86: a restore drops an old catalog's deletion, and leaves the day unreadable

- **Found by** an independent tester of restores and upgrades.
- **Promise:** Of an old catalog that has been used, a restore "adds the captures, deletions, sign-offs, withdrawals and revocations made since" (docs/operations.md).
- **How it showed:** A day's captures expire. Then the histories part. The lost one publishes a late file, which is kept. The old catalog deletes the day, and publishes another file in it. The restore prints "Restored.". The day can't be read, `health` exits 2 for lost tiles, and no later file is published. The two acknowledged files that should be the day are still on the disks.
- **Cause:** `_base` in `control/merging.py` silently passes over a deletion if the first history's day `is_unique`, which it is for captures that expired before they parted, and which the deletion covers. The matrix that stands shares tiles with the version that the old catalog has deleted.
- **Fix:** A deletion always stands. The other history's later captures are offered again, and its lists are read only if they can hold one.
- **Cost:** If such a later capture has expired, it is only in a matrix that has the deleted ones too. The restore names it and needs `--without`, which marks the day and keeps that matrix on the disks.
- **Test:** `test_a_deletion_in_the_side_history_covers_the_captures_that_had_expired` and the test after it, in `tests/simulation/test_restored_expiry.py`. The tester's script passes.
