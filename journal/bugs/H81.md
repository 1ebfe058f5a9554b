# H81: after the catalog has gone back past a partial start, workers still call sound disks old

- **Found by** an independent tester of the cluster's core.
- **How it showed:** Images were taken of the control nodes' etcd folders. Two of the three then restarted without the third, which joined later. The images came back, and the cluster was restored and served. At the next restart with one control node off, the other two waited for folders that are "neither old nor empty". If the first restart had all three, they went on after 15 s.
- **Cause:** [H75](H75.md)'s fix misses this. The images take `partial_starts` back too, and `remembered` (`etcd/gate.py`) takes in only members whose number is at least the onlooker's. So it ignores the running majority, and `reminded` still adds its old revisions. By the code, the onlookers also learn nothing new until there have been as many partial starts again.
- **Fix:** None yet.
- **Test:** None yet. The tester's script takes over two minutes.
