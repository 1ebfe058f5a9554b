# Y1106: a run in flight put a wrong day into the home

- **Found by:** a tester of the new `delete`, before its release.
- **Showed:** A run wrote its entry just after `delete --wrong` had listed the home's, which then served it until the next run.
- **Cause:** Neither looked again.
- **Fix:** At first a run asked the cluster about the day after writing its entry, which failed if it was killed in between. Now it first leaves the entry under `coming/`, and then asks. A deletion lists those before the entries. So one of the two writes the verdict before the entry can be read without it, unless the deletion is still under way.
- **Not chosen:** A verdict in advance on the cluster's newest version misses a run that is copying an earlier one, and litters days that no run has touched.
- **Cost:** Each new entry takes one more call, write and deletion. With keys that can't delete, those small objects stay.
- **Test:** `test_a_run_that_a_deletion_overtakes_sets_its_own_entry_aside` and the next, in `tests/site/test_deleting.py`.
