# C61: when nodes share a disk, several times more captures go early than need to

- **Found by** an independent tester of the cluster's core.
- **How it showed:** Another program left 9% free on the file system of a `cluster up` of six nodes. Eight of ten published days lost their captures, which left 49% free. With a file system for each node, two days did. With 5% free none went, "since that might make no room", and uploads stayed stopped, though half of the disk held published captures. Plain filling, with no other program, cost four days' captures at a time.
- **Cause:** Each node reports the whole file system's shortfall as its own. `would_make_room` and `shares` (`control/crowding.py`) credit it with only its own part of the bytes that would be freed. So `days_to_go` frees the shortfall once for every node.
- **Fix:** Each node's report names its file system, by the machine's boot id and the device. All sums and comparisons of room go through `protocol/volumes.py`: a node gains what its neighbours delete, and their free bytes count once. That also mends `usage`, which counted them for each node.
- **Cost:** A report has three more fields. Nodes that can't read `/proc/sys`, or whose containers have boot ids of their own, still pass for having a disk each, and so do datasets or subvolumes of one pool.
- **Test:** `tests/placement/test_shared_disks.py`. In the tester's script two days now go.
