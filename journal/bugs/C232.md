# C232: beside a stalled swap, added nodes get no data if the coordinator changes as they join

Status: fixed. Rank 3.

- **Found by** an independent tester of the cluster's core.
- **Promise:** After nodes are added, evening out doesn't wait for moves that have all stalled (docs/placement.md, OPS-10).
- **How it showed:** It is the case of [C203](C203.md), with the coordinator killed and started again within seconds of two nodes joining. After 45 s and more, the new disks were 0 to 6% full and the others 68 to 84%, with a few megabytes "left to move, for about 1 s". No data was lost.
  It showed in two runs of eleven, and in none of seven without the restart. In one of the two, a third node was then added. Slots moved 2 s later, and all disks were 50 to 59% full within 15 s.
- **Cause:** By reading: C203's fix needs `Balancer._growing`, which is kept only in memory. A new coordinator takes all members as known, and sets it only if some group has a node in `leaving`. A swap within a group leaves none. So it waits for the stalled moves as before. It is a gap in that fix, and no side effect of it.
- **Fix:** Stalled moves aren't waited for while some disk has under half of its share, whichever coordinator saw it join.
- **Test:** The case with a restart of `test_added_nodes_take_their_share_though_a_swap_of_slots_has_stalled`, in `tests/placement/test_room_for_repairs.py`.
