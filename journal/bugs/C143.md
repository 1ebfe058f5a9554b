# C143: after one disk has been replaced, needless copies keep every disk full, and missing ones aren't made

- **Found by** an independent tester of storage.
- **How it showed:** Six nodes in three zones were 70% full with unpublished days. One was off until it was given up on, and came back with an empty disk. With every node up, the disks stayed full, uploads were refused, and about a hundred copies "can't be made". A zone that came back with its disks did the same, and one such node of seven, 65% full, left 25 copies missing. With published days, [captures go](C142.md), and once three disks stayed full and 18 copies missing even then, with under half of the room needed.
- **Cause:** While a slot is vacant, `shard_homes` (`protocol/placement.py`) wants three copies of each data shard, twice the room. When the node is back, `mended` (`control/balance.py`) vacates the slots of the full nodes that lack such copies, since `_can_do_without` asks only for three roomy nodes, not six. It fills a vacant slot only on a node with room for it, whatever that node holds already and whatever would then go. So groups stay thin, and their extra copies fill the returned disk too. `Audit._mend` deletes no surplus copy while any is absent. In one run 13 of 32 groups had a vacant slot, mostly that of a node which had never been away.
- **Fix:** The audit deletes each surplus copy that its blob is safe without, whatever is absent (`Audit._staying`). The balancer judges a disk by what its slots call for, not by what it holds now (`Trouble.shift`).
  It vacates a full node's slot only if the others have room to stand in, and leaves alone a node that is deleting copies. A thin group that fills a disk takes a node even if that has no room, since it then needs half as much.
- **Cost:** Where a group would be thin without a full node, and another of its nodes is full too, the missing copies wait for room. A zone that returns may get its slots in another order, and then moves more than it must.
- **Test:** `test_a_cluster_finds_its_way_back_with_all_its_captures` and its seeded twin, in `tests/placement/test_returns.py`, and `tests/placement/test_surplus.py`. The tester's script passes.
