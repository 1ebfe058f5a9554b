# M1104: A clone with the same spool path signs for its original

- **Found by** an independent tester.
- **How it showed:** Half a day was signed off.
- **Cause:** The clone took the original for its predecessor, at each report.
- **Fix:** Only a ledger's first report ends a predecessor, so one that reports again stays.
- **Test:** `test_a_ledger_that_reports_again_after_its_clone_has_succeeded_it_stays` in `tests/client/test_several_watchers.py`.
