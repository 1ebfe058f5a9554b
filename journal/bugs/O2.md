# O2: a restore on the disks of 0.4.0 ignored absent nodes

- **Found by** an independent tester of the operator's tools.
- **How it showed:** With 5 of 12 nodes late, 24 of 40 files came back, and nothing was doubtful.
- **Cause:** Without a backup no record named the members, so those that had joined were taken for all.
- **Fix:** The size comes from the labels. The migration then waits for the nodes that the restore heard. The rerun's copy of the script adds `--no-backup` ([O42](O42.md)).
- **Cost:** Such a restore waits for more nodes.
- **Test:** `test_a_restore_counts_the_nodes_that_only_the_labels_know_of`, in `tests/releases/test_lost_catalogs.py`.
