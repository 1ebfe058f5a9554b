# J53: three fixes of the coordinator had no test

- **Found by** a review of the project's own records, which undid them and saw no test fail.
- **Fix:** The bound of 200 offers, the pacing of a rebuild's results, and the status of a cluster whose last control node has just reported each have a test that fails when the fix is undone. The pacing is checked where the results are taken in, and not in the round's later loops.
- **Test:** `tests/simulation/test_busy_coordinator.py`.
