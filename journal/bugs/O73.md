# O73: on the disks of 0.4.0, a restore takes a midnight file for lost if its first day was deleted

- **Found by** an independent tester of the operator's tools. It is a variant of [O51](O51.md).
- **Promise:** `health` exits 2 for `lost-data` only if something is gone.
- **How it showed:** Under 0.4.0 a file crosses midnight, both days are published, and the first is deleted, which lets the capture go. The catalog is lost before the migration, and restored with an older backup or with `--no-backup`. `health` then exits 2, and says that the second day has too few copies of that file. The matrix is exact. With a backup from after the deletion, all is well.
- **Cause:** `_expired` in `control/old_records.py` learns that such a capture was let go from its first day's archives. A deleted day has none, and its marker of deletion isn't consulted.
- **Fix:** A capture that has no note has expired if its first day was deleted after it came.
- **Cost:** The migration also reads that day's markers.
- **Test:** `test_captures_that_expired_after_the_backup_are_not_taken_for_lost`, in `tests/releases/test_lost_catalogs.py`. The tester's script passes unchanged.
