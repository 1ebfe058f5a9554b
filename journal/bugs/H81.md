# H81: after the catalog has gone back past a partial start, workers still call sound disks old

- **Found by** an independent tester of the cluster's core.
- **How it showed:** Images were taken of the control nodes' etcd folders. Two of the three then restarted without the third, which joined later. The images came back, and the cluster was restored and served. At the next restart with one control node off, the other two waited for folders that are "neither old nor empty". If the first restart had all three, they went on after 15 s.
- **Cause:** [H75](H75.md)'s fix misses this. The images take `partial_starts` back too, and `remembered` (`etcd/gate.py`) takes in only members whose number is at least the onlooker's. So it ignores the running majority, and `reminded` still adds its old revisions. By the code, the onlookers also learn nothing new until there have been as many partial starts again.
- **Fix:** An onlooker takes a majority that runs for the catalog, whatever its number of partial starts, and forgets the rest.
- **Cost:** None.
- **Test:** `test_an_onlooker_calls_no_disk_old_once_a_majority_has_gone_back`, in `tests/ops/test_onlookers.py`. The tester's script passes.
