# N1203: three wrong folders can't be told from a node's disk

Status: open, and no fix is known that needs no word from the operator.

- **Found by** the project's own review: see [empty-disks](../empty-disks.md).
- **How it shows:** The folder takes copies, which vanish when the right disk is mounted. An audit then makes them again, so a file is lost only if all its copies were on such folders.

| The folder | The other world, in which the node sees the same |
| --- | --- |
| Older data under the mount point, at the first start of 0.11.0 | A disk that was rolled back. No earlier release noted which folder it had |
| A new node's bare mount point, while all other nodes run | A new node that is meant to use the system's disk |
| An image of the whole device, or a copy on a disk that was formatted in the same second | The disk itself, rolled back. Its label and its time of birth are equal |

- **Why no fix:** In each other world the node must serve without a command, by the manual of an earlier release or of this one. To ask for `cluster new-disk` in all three would stop every upgrade, every script that adds a node, and every return of an old disk.
- **Test:** The three expected failures `test_nor_does_…` in `tests/placement/test_tenure.py`.
