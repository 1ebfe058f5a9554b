# D318: After a restore, a day owes its bytes for ever

- **Found by** a review of the code.
- **How it showed:** In a simulation, one history counted a day's bytes and let its captures go, while the other still owed them. The restored day had neither.
- **Cause:** `_merge_day` took the expiry from the other history, but not its bytes, and nothing looked at a day without captures again.
- **Fix:** It takes the bytes too, if the manifest is the same. A day that owes bytes stays among those that passes look at, so one that can't get them says so.
- **Cost:** None.
- **Test:** `test_a_day_whose_captures_the_other_history_let_go_gets_that_ones_bytes` in `tests/simulation/test_restored_bytes.py`.
