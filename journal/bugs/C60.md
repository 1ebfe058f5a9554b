# C60: when nodes share a disk, the emptiest passes for shrunk, and a full cluster never makes room

- **Found by** an independent tester of the cluster's core.
- **How it showed:** A `cluster up` of six nodes filled its file system with published days, with no fault. Uploads then stopped, and no capture went. `health` said "node 1 has lost much of its room, to `disk_bytes` or other files". It took only uneven use, such as one tap's files of 3 MB, which go to the same three nodes. Four nodes with files of mixed sizes did the same.
- **Cause:** C35's fix. `Capacities` (`control/capacities.py`) takes a node's used and free bytes together for its disk's size. On a shared file system that sum falls as the other nodes write, and most for the node that holds least. So `shrunk` names it, and `crowding.fault` keeps every capture. No move can end that, since all the disks are full.
- **Fix:** [That of C61](C61.md). A disk's size is its free bytes and all that the cluster's nodes keep on it, within the node's quota. `health` judges a filling disk by the same sum.
- **Test:** `test_the_node_that_holds_least_has_not_lost_its_room`, in `tests/placement/test_shared_disks.py`. The tester's script passes.
