# Y1106: a run in flight put a wrong day into the home

- **Found by:** a tester of the new `delete`, before its release.
- **Showed:** A run wrote its entry just after `delete --wrong` had listed the home's, which then served it until the next run.
- **Cause:** Neither looked again.
- **Fix:** A run asks the cluster about the day after writing its entry, so one of the two sees the other. A run that is killed in between leaves it to the next.
- **Test:** `test_a_run_that_a_deletion_overtakes_sets_its_own_entry_aside`, in `tests/site/test_deleting.py`.
