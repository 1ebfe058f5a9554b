# D315: A second archive's older entry brings a day back as whole

- **Found by** a review of the code.
- **How it showed:** An entry from before a withdrawal came back with no caveat.
- **Cause:** An expiry forgot the day's record, and entries were matched by life and version.
- **Fix:** The record is kept, and joined with the entry. For a day that 0.7.0 let expire, the archive must have the very entry.
- **Cost:** Such a day needs `delete --give-up` before an older entry is taken.
- **Test:** `test_an_entry_from_before_a_withdrawal_does_not_undo_it` in `tests/site/test_expired_days.py`.
