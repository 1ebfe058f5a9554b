# O309: Nobody is told that a restore left a capture out of an expired day

- **Found by** an independent tester of the operator's tools.
- **How it showed:** The archive gave 300 of 600 packets with no caveat, and the restore printed only "Restored."
- **Cause:** Nothing looked at an expired day's record.
- **Fix:** The restore's reply has such days, and the next `archive --to` writes an entry with the doubt. See [expired-days](../expired-days.md).
- **Cost:** As [O301](O301.md).
- **Test:** `test_a_restores_doubt_reaches_the_archive_and_outlasts_taking_an_older_copy_back` in `tests/site/test_expired_days.py`.
