# C122: another program's files on a shared disk that is larger than the others have published captures deleted early

- **Found by** an independent tester of storage.
- **How it showed:** Three nodes shared a disk of 600 MB, and a fourth had 200 MB, so each had as much. Another program took over half of the shared disk, and the oldest day lost its captures. With 600 MB for the fourth too, none went, and `health` named the disk.
- **Cause:** A variant of [C114](C114.md). `Capacities._present` (`control/capacities.py`) gives each node the whole of its shared disk as its size, and `shrunk` wants that to be smaller than another's. So a disk for three nodes may lose over two thirds of its room unnoticed. With one quota on all four nodes, that size is the quota, so no loss shows at all (`--quotas`).
- **Fix:** A disk is compared with [its own best](../lack-of-room.md), and no longer with other disks. A node's room is its equal share of what other programs leave of the file system, within its quota.
- **Cost:** A full cluster also waits for an operator if all its disks, or the only one, have lost over a fifth of their room to other files. A report has one more field.
- **Test:** `test_other_files_cost_no_capture_whatever_the_other_disks_are_like`, in `tests/placement/test_lasting_data.py`. The tester's script passes.
