# C96: when nodes share a disk, a `PUT` is refused for good, and no room is made for it

- **Found by** an independent tester of the cluster's core.
- **How it showed:** Six nodes shared a file system with published captures, and had twice a file's size to spare. Every `PUT` of it got 507, by turns with "the cluster has room for it now" and "it seems to fit, though it was refused again". No capture went. A tap that only sends files of that size would wait for ever. `send` had the file taken at once.
- **Cause:** [C36](C36.md) is back on shared disks. `_fits` (`control/crowding.py`) takes the part of a held file that fits in half of the reserve to be in no shard's way. That is true only on its own node: `Storage._check_claim` and `Storage.limits` (`node/storage.py`) know nothing of a neighbour's held file, as in [C95](C95.md). So the estimate is too hopeful for good, which since [C90](C90.md) nothing makes up for.
- **Fix:** On a shared file system the estimate counts all of a held file as taken. And one that is short for its control nodes counts as short for its workers too, since the former then passed for odd machines (`control/crowding.py`).
- **Cost:** None.
- **Test:** `test_room_is_made_for_a_whole_file_that_is_in_the_way_of_its_neighbours_shards` and `test_control_nodes_are_no_odd_machines_on_a_disk_that_they_share_with_as_many_workers`, in `tests/placement/test_shared_disks.py`. The tester's script passes.
