# O95: a restore goes back to a version that the old catalog has deleted, and drops the one that is whole

- **Found by** an independent tester of the operator's tools. It is a variant of [O57](O57.md), and the fix of [O85](O85.md) has widened it.
- **Promise:** Every acknowledged capture and version comes back. "If only the old catalog has let captures of a day expire since they parted, its matrix stands" (docs/operations.md).
- **How it showed:** A day is published before the histories part. The old catalog makes a second version, and after `keep_versions_s` deletes the first. The day reads exactly until the restore, and never again after it. In one form the old catalog rebuilds the day and lets its captures go: the restore prints "Restored.", and `health` exits 2 for a lost manifest. In the other, the captures had expired before they parted, and the old catalog takes one late file: the restore is refused until `--without`, and the day is then unreadable too. With default settings two minutes are enough: an unpublished day of 2,100 receipts, which only its snapshot lists, lost them all after the old catalog had taken one more file and run for `keep_snapshots_s`.
- **Cause:** `_Version.outweighs` in `control/merging.py` lets the first history's day stand if it covers as many receipts, or if the other has let no captures go since they parted. It doesn't ask whether the other has pruned the snapshot that would stand, and so deleted its manifest, lists and replaced tiles.
- **Fix:** The batches that all histories name give records that all of them once had. If one history's day is still that record, and another has added the day up since, the other's stands. If both have changed it, the present catalog's stands once that has pruned every snapshot from before the parting, unless the day needs no snapshot or only the lost history's matrix has some capture. The lost history's later receipts are offered again, and its lists of the shared ones may be gone.
- **Cost:** In that case the lost history's later receipts get new numbers, and its matrix is kept as unexplained. If checkpoints have replaced all the shared batches, a list that is gone holds the restore up until `--without`. If the lost history has also let captures go since they parted, its day stands, and `health` reports any part that is gone.
- **Test:** `test_a_restore_needs_no_list_that_the_old_catalog_has_replaced`, in `tests/simulation/test_restored_appends.py`. The tester's script passes in both forms.
