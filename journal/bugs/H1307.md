# H1307: A watcher that had yet to be restarted took new ledger rows for damage

Status: fixed, before any release.

- **Found by** an independent tester of the fix to [T705](T705.md).
- **How it showed:** It began the shared ledger afresh over 50 times in a minute, and a whole day wasn't signed off.
- **Cause:** That fix added a field to a row that is stored as an array.
- **Fix:** The row is as it was. The file's own record already had what was needed.
- **Test:** `test_a_days_files_are_noted_as_release_0_11_0_reads_them` in `tests/client/test_ledger.py`.
