# J15: at a peak, small days got no new version for 72.5 s

- **Found by** a review of the project's own records, in the last fault run on 111 machines. The check allows 60 s.
- **How it showed:** Some 60 larger days were waiting for rounds, and the clients' small days got none.
- **Cause:** The day with most to add always went first, and waiting earned a day nothing. That is the likely cause: the run itself was never traced.
- **Fix:** As for [S1](S1.md), the longest wait goes first. A real day that has waited 10 s may also start beside four others.
- **Cost:** Up to six rounds run at once in an overload, where four did.
- **Test:** `test_a_small_day_gets_its_turn_among_large_ones_that_are_always_asked_for`, in `tests/placement/test_turns.py`.
