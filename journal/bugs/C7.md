# C7: one full disk stopped a three-node cluster

- **Found by** an independent tester of the cluster's core.
- **How it showed:** Another program filled one disk, and `publish`, `export` and `health` all failed. With that node off they worked.
- **Cause:** The journal and tiles needed a copy on each node that was up, even one that could take none.
- **Fix:** If a blob gets too few copies, `Storage.save` tries again with the full and failing nodes counted as absent. It does so only if a majority of control nodes is left, since a restore allows only for what a running cluster could have written.
- **Cost:** While such a disk refuses, the journal and tiles of a cluster of up to four have two copies, and those of a larger one may lie in one zone. Uploads still need three disks.
- **Test:** `test_one_disk_that_takes_nothing_stops_no_more_than_its_node_would` and `test_the_journal_never_rests_on_nodes_that_could_not_run_the_cluster_alone`, in `tests/placement/test_bad_disks.py`.
