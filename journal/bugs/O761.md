# O761: A restore misses the journal's last batch, if no heartbeat has told of it

- **Found by** a second reader of the tests. A test on a real node failed in two of five runs, once its uploads had their bytes sooner. The code is the same in release 0.8.0.
- **How it showed:** A site of one node took a backup, acknowledged a file, and was stopped within half a second. Its catalog and every blob of its journal were then deleted, but not its `disk.json`. `cluster restore` from the backup succeeded without that file, and marked no day as possibly incomplete. With a later stop it marks them all. The loss is beyond what the cluster tolerates, so only the caveat is missing.
- **Promise:** A restore is refused if a part of the journal is missing (docs/recovery.md).
- **Cause:** `falls_short` in `control/restore/absent_nodes.py` goes by how far each label says that the journal reached. A node learns that only from a heartbeat (`DiskMemory.note`). Before an acknowledgement its label gains the commit, but commits that change nothing are never journalled, so that number proves no gap.
- **Suggested fix:** Have the answer to an admission say how far the journal reaches, and save that with the commit. It hasn't been tried.
- **Test:** `test_a_last_batch_that_is_lost_from_every_disk_is_missed` in `tests/simulation/test_journal_gaps.py`. One case is expected to fail.
