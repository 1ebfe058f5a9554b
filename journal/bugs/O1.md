# O1: `restore --without 1`, as the refusal advised, deleted every day

- **Found by** an independent tester of the operator's tools.
- **How it showed:** With the three holders of the journal lost, the refusal counted "1 of 10" nodes. After the override no day was left, and every blob on the nine sound disks was deleted.
- **Cause:** The restore took the nodes that had joined for the cluster, and the janitor took whatever no record named for garbage.
- **Fix:** Echoes carry the size that the disks remember. The refusal names the days that would have no record, and an override keeps every unexplained blob until `discard`.
- **Cost:** Disk space until then. Those days are not rebuilt from their blobs, since a manifest on a disk may never have been committed: they must be sent again.
- **Test:** `test_a_restore_without_any_of_the_journal_counts_the_absent_and_deletes_nothing`, in `tests/simulation/test_absent_witnesses.py`.
