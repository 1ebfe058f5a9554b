# O42: on the disks of 0.4.0, a restore without a backup silently dropped taps and tokens

- **Found by** an independent tester of the operator's tools.
- **How it showed:** A day that one listed tap had yet to send was published with no note.
- **Cause:** Format 1 had no journal, so only a backup has those records.
- **Fix:** The restore refuses without one, unless it is given `--no-backup`.
- **Cost:** One option. Without a backup those records can't be had.
- **Test:** `test_a_restore_asks_for_its_backup_whose_tokens_replace_the_first_admin_token`, in `tests/releases/test_lost_catalogs.py`.
