# C111: a `PUT` to a smaller node cost more days' captures than it did elsewhere

- **Found by** an independent tester of the fixes to room, as a lead, and shown by the developer who fixed it.
- **How it showed:** One of three disks was a seventh smaller. A file that it had to hold whole cost four days' captures. On another node, or with `send`, it cost two.
- **Cause:** Days went until that node could hold the file. [C80](C80.md) had only stopped that where the others needed no room at all.
- **Fix:** If the node has less room than most, and the file would cost more days there than on a usual node, no room is made (`small_holder`, in `control/crowding.py`). The answer says to use `send` or another node.
  The test for an odd machine now takes a node's share of a file from the same estimate as the test of whether it fits. Its own had been larger, and so had called more nodes short of room.
- **Cost:** Such a `PUT` is refused until it goes to another node. On like disks a `PUT` still needs more room than `send`, since its node holds the file.
- **Test:** `test_no_more_days_go_for_a_whole_file_because_its_node_is_small`, in `tests/placement/test_wants.py`.
