# D312: Withdraw, delete and take back, and the day is signed off again

- **Found by** a review of the code.
- **How it showed:** An entry from before the withdrawal came back with no caveat.
- **Cause:** A deletion forgot withdrawals.
- **Fix:** It keeps those that no sign-off has ended.
- **Cost:** None.
- **Test:** `test_an_entry_from_before_a_withdrawal_does_not_undo_it` in `tests/site/test_expired_days.py`.
