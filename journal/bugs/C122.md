# C122: another program's files on a shared disk that is larger than the others have published captures deleted early

- **Found by** an independent tester of storage.
- **How it showed:** Three nodes shared a disk of 600 MB, and a fourth had 200 MB, so each had as much. Another program took over half of the shared disk, and the oldest day lost its captures. With 600 MB for the fourth too, none went, and `health` named the disk.
- **Cause:** A variant of [C114](C114.md). `Capacities._present` (`control/capacities.py`) gives each node the whole of its shared disk as its size, and `shrunk` wants that to be smaller than another's. So a disk for three nodes may lose over two thirds of its room unnoticed. With one quota on all four nodes, that size is the quota, so no loss shows at all (`--quotas`).
- **Fix:** None yet.
- **Test:** `tests/finds/core/c122_large_shared_disk_loses_its_room.py`.
