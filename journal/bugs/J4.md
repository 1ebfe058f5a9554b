# J4: the catalog can go backwards with only one bad disk

Status: open. Rank 2, promise.

- **Found by** a review of the project's own records.
- **How it shows:** One control node lagged, another comes back on an image from after that, and the third is off. The two go on after 15 s, and the cluster halts for a restore. Nothing is lost or answered wrongly.
- **Cause:** To those two, that looks like a clean restart beside a dead machine ([old-disks](../old-disks.md)).
- **Why it is open:** No fix was tried. To wait for every member would stop a site with one dead control node at each restart. To ask the workers first would put a proof like `control/proving.py` before etcd's start, and its only outcome would be that same wait.
- **Test:** `test_a_lagging_member_and_an_old_disk_do_not_start_without_the_best`, in `tests/ops/test_etcd_gate.py`, is expected to fail.
