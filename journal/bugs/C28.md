# C28: One damaged inode keeps a whole node from starting

Status: open. Rank 3, hang.

An independent tester of the cluster's core found it, from an earlier tester's lead.

- Promise: CORE-9. A damaged copy is found and made again.
- Shows: the inode of one blob was cleared on a node's ext4 disk. At its start the node exited with that path and "Structure needs cleaning". So all its sound copies were out of reach, and by W22 a cluster of three then takes no uploads.
  With a byte of the same blob damaged instead, the node served.
- Cause: `Blobs.inventory` (`store/blobs.py`) lets every error of `stat` through but a missing file, and `prepare` calls it. By the code, a running node ends too, since `Repairer.scrub` (`node/repair.py`) calls it outside its `try`.
- Suggested fix: leave a blob whose `stat` fails out of the inventory, and count it as damaged. Let the scrub outlast a folder that can't be listed.
- Script: `tests/finds/core/c28_one_bad_inode_ends_node.py`, 30 s, as root, with `debugfs`. It showed in 3 runs of 3, and the control gave 0.
