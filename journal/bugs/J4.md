# J4: the catalog can go backwards with only one bad disk

Status: open where control nodes can serve without workers. Rank 2, promise.

- **Found by** a review of the project's own records.
- **How it shows:** One control node lagged, another comes back on an image from after that, and the third is off. The two go on after 15 s, and the cluster halts for a restore. Nothing is lost or answered wrongly.
- **Cause:** To those two, that looks like a clean restart beside a dead machine ([old-disks](../old-disks.md)).
- **Fixed in part:** Up to six workers ask each member for its revision every second, keep the highest on disk, and bring that along when they next ask (`etcd/onlooker.py`). The gate then knows the image to be old, and waits for the third member, after which no restore is needed. The workers' labels wouldn't do: they can be ahead of a sound member's record, which would stop a sound site.
- **And while no worker is up:** A catalog that hasn't heard enough nodes answers nobody, so to start it before the workers gains nothing. Each folder records whether the cluster is such a one (`needs_workers` in `control/proving.py`). If so, a majority without the rest waits until some worker calls, and its 15 s begin then (`awaits_workers` in `etcd/gate.py`). Any worker will do, since to wait for one of the six could stop a cluster that has lost only those.
- **Cost:** Six requests a second to each control node, and a small synced write a second on six workers. If the third machine is gone for good, it must be replaced before the restore, as with any disk that is known to be old. While a control node and all workers are off, `health` finds no coordinator, and the log says why. If those are all gone for good, a new worker must be started before a restore.
- **No fix is possible for the rest:** That is a cluster with no workers, one whose control nodes are believed without them, or one in which the six start over 15 s after another worker. Take a sound site whose third machine died for good when the image was taken. Its two folders, and everything else that is running, are the same as here. So any rule decides alike in both. The sound site must go on, to serve or to take the `cluster restore --without 1` that the manual gives it, since a node can't check an operator's token without a catalog. An image of the last second or two isn't exposed either.
- **Tests:** `tests/ops/test_onlookers.py` has the fix, with real nodes whose workers start late. `test_a_lagging_member_and_an_old_disk_do_not_start_without_the_best`, in `tests/ops/test_etcd_gate.py`, has no workers, and is expected to fail.
