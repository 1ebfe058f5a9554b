# C203: while a swap of slots has stalled, nodes that are added get no data

- **Found by** an independent tester of the cluster's core.
- **Promise:** After nodes are added, slots move until each disk is within 4% of its share (docs/placement.md, OPS-10).
- **How it showed:** Seven nodes in three zones were about 78% full. Two were off until they were given up on, and came back with their disks. `health` then said that some megabytes were "left to move, for about 1 s", and that did not end. One or two empty nodes were added, as `health` advises for full disks. A minute or more later they were 0 to 9% full, and the others 60 to 89%. Nothing was sent meanwhile, and no data was lost.
  It showed in eight runs of twelve. In the others, and with the two nodes back before they were given up on, the new disks were half full within about 15 s.
- **Cause:** It is what the fix of [C180](C180.md) left, and no side effect of it. `Balancer._even_out` waits while any group has orders, and a stalled swap has them at every audit. New nodes don't end the swap either. Up to nine nodes, `grown` puts them into every group, and `_relief` looks only outside the group.
- **Fix:** After nodes are added, `_even_out` doesn't wait for moves that have all stalled (`are_stalled`). Its plan then gives a node only what it has room for now, as [C144](C144.md) demands. The stalled groups are planned too, since they may hold all the data of the full disks. The tester's script then passed in five runs of five, in three of which moves were left when the nodes were added.
- **Cost:** A slot may move again before its last move has ended.
- **Test:** `test_added_nodes_take_their_share_though_a_swap_of_slots_has_stalled`, in `tests/placement/test_room_for_repairs.py`.
