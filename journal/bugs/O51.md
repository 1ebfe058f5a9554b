# O51: on the disks of 0.4.0, a restore takes captures that expired after the backup for lost ones

- **Found by** an independent tester of restores and upgrades.
- **Promise:** `health` exits 2 for `lost-data` only if something is gone, and a restore brings everything back as it was.
- **How it showed:** A day's captures expire, or are deleted, after the last backup of 0.4.0. The catalog is lost before the migration, and restored with that backup, as the manual asks. `health` then exits 2, and says that each of those captures has too few copies. The matrix is exact, and late files are published.
- **Cause:** `recovered_day` applies the backup's receipts first and the archive's after them. Where no note is left, it takes `stored` from the record that it has already applied. So the backup's `stored` replaces the archive's newer "expired".
- **Fix:** Only a real note says where a capture's bytes are. Without one, the capture has expired if any record says so. That includes the archive of its first day, which alone must record it for a capture that crosses midnight.
- **Cost:** The migration reads one more day's archives for such a capture.
- **Test:** `test_captures_that_expired_after_the_backup_are_not_taken_for_lost` in `tests/releases/test_lost_catalogs.py`. The tester's script passes unchanged.
