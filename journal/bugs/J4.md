# J4: the catalog can go backwards with only one bad disk

Status: open while no worker is up. Rank 2, promise.

- **Found by** a review of the project's own records.
- **How it shows:** One control node lagged, another comes back on an image from after that, and the third is off. The two go on after 15 s, and the cluster halts for a restore. Nothing is lost or answered wrongly.
- **Cause:** To those two, that looks like a clean restart beside a dead machine ([old-disks](../old-disks.md)).
- **Fixed in part:** Up to six workers ask each member for its revision every second, keep the highest on disk, and bring that along when they next ask (`etcd/onlooker.py`). The gate then knows the image to be old, and waits for the third member, after which no restore is needed. The workers' labels wouldn't do: they can be ahead of a sound member's record, which would stop a sound site.
- **Cost:** Six requests a second to each control node, and a small synced write a second on six workers. If the third machine is gone for good, it must be replaced before the restore, as with any disk that is known to be old.
- **No fix is possible for the rest:** If none of those workers starts within the 15 s, as in a cluster of three nodes, the two folders are just those of a sound site whose third machine died when the image was taken. A rule that waited would stop each such site at its restart. An image of the last second or two isn't exposed either.
- **Tests:** `tests/ops/test_onlookers.py` has the fix, with real nodes. `test_a_lagging_member_and_an_old_disk_do_not_start_without_the_best`, in `tests/ops/test_etcd_gate.py`, has no worker, and is expected to fail.
