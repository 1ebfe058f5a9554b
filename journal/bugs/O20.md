# O20: in a small cluster, a restore silently undid a revocation, a deletion and a version

- **Found by** an independent tester of the operator's tools.
- **How it showed:** One node of three had been off, and the other two lost their disks.
- **Cause:** `is_tolerated` assumed three copies in two zones, but the journal may have two copies, or one zone.
- **Fix:** The restore refuses if the bad nodes could have run the cluster by themselves.
- **Cost:** It needs `--without` after the loss of the catalog with two control disks of a small cluster, or with a zone that has most control nodes.
- **Test:** `test_a_restore_refuses_if_the_lost_disks_may_have_run_the_cluster_by_themselves`, in `tests/simulation/test_absent_witnesses.py`.
