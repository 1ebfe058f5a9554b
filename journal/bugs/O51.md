# O51: on the disks of 0.4.0, a restore takes captures that expired after the backup for lost ones

Status: open. Rank 3, promise.

- **Found by** an independent tester of restores and upgrades.
- **Promise:** `health` exits 2 for `lost-data` only if something is gone, and a restore brings everything back as it was.
- **How it shows:** A day's captures expire, or are deleted, after the last backup of 0.4.0. The catalog is lost before the migration, and restored with that backup, as the manual asks. `health` then exits 2, and says that each of those captures has too few copies. The matrix is exact, and late files are published.
- **Cause:** `recovered_day` applies the backup's receipts first and the archive's after them. Where no note is left, it takes `stored` from the record that it has already applied. So the backup's `stored` replaces the archive's newer "expired".
- **Suggested fix:** Take `stored` only from real notes, and otherwise from the newest record.
- **Script:** `tests/finds/operator/o51_old_backup_makes_expired_captures_lost.py`
