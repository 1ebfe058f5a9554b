# G1306: a restore undid the `delete --wrong` of an expired day

Status: fixed.

- **Found by** an independent tester.
- **How it showed:** One history took an expired day back. The other deleted it as wrong, and published the right file. The restore added that to the wrong day, with no caveat.
- **Cause:** The deletion kept the expiry's tombstone, as `--give-up` does, so the restore saw none.
- **Fix:** It gets a new one, like any deletion. `--give-up` still doesn't, since a copy that has come back is what its operator lacked.
- **What failed:** With that alone, the restore offered the receipts that had come back again, and asked for `--without`. They now count as deleted.
- **Test:** `test_an_expired_day_that_was_wrong_stays_deleted_though_the_other_history_took_it_back` in `tests/records/test_merged_expiry.py`.
