# J58: no migration or growth of the control nodes ran under faults and load

- **Found by** a review of the project's own records.
- **How it showed:** O2 to O10 and O14 passed every fault check. The checks also read the disks only after each episode, when a repair had hidden any wrong deletion.
- **Fix:** The scenario `migration` starts a cluster on the data of 0.4.0 with the clients already sending, and kills, pauses or empties nodes as they write. `enlarging` grows three control nodes to five with a fault at each step. `recoveries` puts restores among other faults, some with a worker away. In `migration` and `recoveries`, a keeper lists the disks ten times a second, and the run fails if the last copy of a blob that a receipt names goes early.
- **Left:** The migration has one small archive, with SQLite, since a test can't install an old release. A control machine's move to a new address is still tested for etcd alone.
- **Cost:** Two slow tests of about 80 s each.
- **Test:** `tests/faults/test_faults.py`. `--plant named-shard-swept` and `--plant migration-drops-a-capture` show that the checks can fail.
