# Q1203: Rounds that never paused could starve the table

- **Found by** reading the code, before any release had it. No real run showed it: between rounds that followed each other, nodes were still free for about half of the time.
- **Cause:** The threads of the table and of the indexes stood still whenever their node computed for a round, with no limit.
- **Fix:** That wait comes out of a credit, by the rule that limits the wait for closes.
- **Test:** `test_rounds_that_never_pause_leave_it_half_of_the_time` in `tests/rounds/test_lanes.py`.
