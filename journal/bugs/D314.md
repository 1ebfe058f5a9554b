# D314: A later entry of a version is hidden by a life that was taken from an earlier one

- **Found by** a review of the code.
- **How it showed:** One cluster withdrew a sign-off after another had taken the day. The archive's readers were told nothing.
- **Cause:** Lives were hidden by version number.
- **Fix:** A life is hidden only by one that came from its newest entry, or from a later one.
- **Cost:** None.
- **Test:** `test_a_withdrawal_is_not_hidden_by_a_life_that_was_taken_before_it` in `tests/site/test_expired_days.py`.
