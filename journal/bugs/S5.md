# S5: small files from a wrong clock deposed one coordinator after another

- **Found by** an independent tester of the cluster under stress.
- **How it showed:** Files of 72 kB with packets in 2,000 hours of 400 days kept every real upload out for as long as they were offered.
- **Cause:** Splitting a segment by day formatted a date for every hour and leaf, for each day, in one turn of the coordinator's loop. That took 2 s.
- **Fix:** Hours are compared as numbers, and the split is made before the decision, four days to a turn.
- **Cost:** None.
- **Test:** `test_a_file_from_a_wrong_clock_never_holds_the_coordinator_for_long`, in `tests/records/test_limits.py`.
- **Under load:** On cores that were shared with other clusters, its script saw one change of coordinator in two runs, and real uploads stood still for up to 11 s in one. It passed with cores to spare. That wasn't traced.
