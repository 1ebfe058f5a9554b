# O202: what a rival remembers keeps a sound majority from starting after a power cut

Status: open. Rank 3, hang. It is what the fix of [O173](O173.md) leaves, and no side effect: 57bde9bf waits too.

- **Found by** an independent tester of the operator's tools.
- **Promise:** If a majority is back, "the catalog goes on after 15 s" (docs/operations.md). O173 says that what a rival remembers of those that went on doesn't make their disks old.
- **How it showed:** Three of five control nodes restart three times without the rest. One of them goes back to an image, and goes on with the two that had lagged. After a power cut those three return, with one node of the lost history. In 90 s there is no halt to restore, and the log says "it needs 3 control nodes whose etcd folders are neither old nor empty". If that node starts once the three serve, the cluster halts as it should. So it did when the lost history had made fewer partial starts than the other.
- **Cause:** `_is_old` in `etcd/gate.py` tells whose memory counts by the number of partial starts. A rival with as many of its own passes, and remembers the imaged member at a revision of the lost history.
- **Fix:** None. It would have to compare the names too, and leave out the memory of a member whose names contradict those of the one that is judged. But that memory may also be of the time before they parted, and the only sign of an old disk. The wait loses nothing. To end it, stop the node of the lost history until the others serve.
- **Test:** `test_what_a_rival_remembers_makes_no_disk_of_the_other_history_old`, in `tests/ops/test_etcd_gate.py`, is expected to fail.
