# L1002: A quiet writer's append costs more with each append of the others

- **Found by** a tester of release 0.10.0.
- **How it showed:** Three taps of 24 writers offered 24 appends a second. After 160 s the cluster took 11, at 68 ms of the coordinator's CPU each.
- **Cause:** As in [L1001](L1001.md). Each other writer's file was put together from all its appends so far.
- **Fix:** The same. Before a scout is sought, files are put together only if they have 64 receipts between them, which is cheaper than the reading that it may save.
- **Test:** `test_a_quiet_writers_append_costs_no_more_for_the_busy_ones_earlier_appends` in `tests/plan/test_guard_pages.py`.
