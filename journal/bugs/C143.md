# C143: after one disk has been replaced, needless copies keep every disk full, and missing ones aren't made

- **Found by** an independent tester of storage.
- **How it showed:** Six nodes in three zones were 70% full with unpublished days. One was off until it was given up on, and came back with an empty disk. With every node up, the disks stayed full, uploads were refused, and about a hundred copies "can't be made". A zone that came back with its disks did the same, and one such node of seven, 65% full, left 25 copies missing. With published days, [captures go](C142.md), and once three disks stayed full and 18 copies missing even then, with under half of the room needed.
- **Cause:** While a slot is vacant, `shard_homes` (`protocol/placement.py`) wants three copies of each data shard, twice the room. When the node is back, `mended` (`control/balance.py`) vacates the slots of the full nodes that lack such copies, since `_can_do_without` asks only for three roomy nodes, not six. It fills a vacant slot only on a node with room for it, whatever that node holds already and whatever would then go. So groups stay thin, and their extra copies fill the returned disk too. `Audit._mend` deletes no surplus copy while any is absent. In one run 13 of 32 groups had a vacant slot, mostly that of a node which had never been away.
- **Fix:** None yet.
- **Test:** `tests/finds/core/c143_replaced_disk_fills_the_cluster_for_good.py`.
