# T1009: A deleted day that `send` fills again is never signed off

- **Found by** an independent tester.
- **How it showed:** It needed `send --done`.
- **Cause:** `send` didn't note the day's new life.
- **Fix:** It does, for days that the ledger has.
- **Test:** The first of `tests/client/test_refilled_days.py`.
