# N1203: a node takes copies onto a wrong folder that the catalog can't know

Status: fixed wherever the machine holds a sign of the right disk. Three cases hold none.

- **Found by** the project's own review: see [empty-disks](../empty-disks.md).
- **How it showed:** The folder took copies, which the right disk hid once it was mounted. An audit makes them again, so a file is lost only if all its copies were on such folders.
- **Cause:** Only the catalog was asked, and it knows no folder before a node's first start under 0.11.0. And a folder was known by its time of birth alone, which `mkfs` gives in whole seconds.
- **Fix:** A node doesn't start at or below a mount point of `/etc/fstab` that has nothing mounted, there or deeper (`node/seat.py`). The manual has every data disk listed there. That ends both first starts, on older data and on an empty folder, under any supervisor and with `nofail`.
  A folder that is dated in whole seconds is also known by its file system's UUID, which Linux gives from 6.9 (`node/tenure.py`). A folder that was listed without one needs no word.
- **Cost:** A node that is meant to run without a disk that is still listed needs that line taken out. A node with a missing mount of `/etc/fstab` shows as down, and not as `empty-disk`.
- **Tests:** `test_no_node_starts_without_a_mount_that_its_machine_lists`, `test_a_node_leaves_a_bare_mount_point_of_its_fstab_untouched` and `test_a_copy_onto_a_disk_that_was_formatted_in_the_same_second_takes_nothing`. Two real ext4 images of one second, bare and bound as systemd binds them, were tried by hand.

| Tried for the second part | Outcome |
| --- | --- |
| The birth of `blobs/`, which needs no new kernel | Built, and dropped. A disk whose files are put back from a backup then waits, though an old disk must return unasked |
| `f_fsid` | XFS makes it from the device's number, which a reboot changes |
| The first version kept a label's word when its place gained a UUID | An earlier copy then had a word as new as the disk's. Its test found that |

## What no node can tell

In each row the node and the cluster see the same in both worlds, and in the second the node must serve unasked. The three expected failures `test_nor_does_…` in `tests/placement/test_tenure.py` show them.

| The folder | The other world | Why nothing else tells them apart |
| --- | --- | --- |
| A new node's bare mount point, whose disk is in no `fstab`, while all other nodes run | A plain first start on the system's disk | The disk has left no trace on the machine or in the cluster |
| Older data under such a mount point, at the first start of 0.11.0 | A plain upgrade of a node that had been off, or whose full disk couldn't save its label | Both folders lack recent commits and blobs. Earlier catalogs record no folder, nobody's last commit, and not who took a copy. The labels' lists of silent nodes don't help, since the upgrade stops every node |
| An image of the whole device | The disk itself, rolled back, as with a virtual machine's snapshot | Every byte is equal, the UUID too. The device's serial number tells only an image on other hardware, and alone it would stop a plain reboot after a move of storage. It would need each node's last commit in the catalog beside it, which was not built |

In the first two the right disk is refused when it comes, so no copy vanishes without the operator's word. The third is one old disk, which is a tolerated fault.
