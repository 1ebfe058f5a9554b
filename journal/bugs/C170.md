# C170: a disk that is nearly full never gets its copies, and keeps their slot

- **Found by** a developer, with the test of [C143](C143.md).
- **How it showed:** In the simulation, twelve nodes had one disk replaced. Four copies were "being made again" for good, while the new disk stayed empty.
- **Cause:** A slot left its node only if that was full. But a move stops just short of that, and a shard that is worked out needs room for four others meanwhile. The orders that were left also kept the disks from being evened out.
- **Fix:** A slot leaves a node whose spare room is less than one of its copies takes to make (`Trouble.needs`).
- **Cost:** None.
- **Test:** The case of twelve nodes in `test_a_cluster_finds_its_way_back_with_all_its_captures`, in `tests/placement/test_returns.py`.
