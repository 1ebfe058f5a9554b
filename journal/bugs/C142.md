# C142: a zone that was off for over `give_up_node_s`, and comes back with its disks, costs published captures

- **Found by** an independent tester of storage.
- **How it showed:** Nine nodes in three zones were 65 or 70% full, and nothing more was sent. One zone was off until it was given up on, and was then started again. Within 30 s the oldest day lost its captures, and afterwards the disks were half empty. Six nodes lost two days after one disk had been replaced, and one day in half of the tries with a zone. Six nodes without zones, 77% full, lost a day after one node had been off and came back with its disk. At 55%, or with the zone back before it was given up on, none went.
- **Cause:** Without the zone, each data shard gets three copies, which fills the other disks. The cluster doesn't find its way back from there: see [C143](C143.md). And `fault` (`control/crowding.py`) excuses such extra copies only while `could_code` is false, or while a move has room. So once the nodes are back they count as lasting data, and the cluster as out of room.
- **Fix:** A thin stripe holds every early deletion up, unless an operator has drained the machines that it needs (`is_cut_down`). Each copy beyond a blob's normal number counts as garbage (`Trouble.extra`).
  A copy that is yet to be replaced still counts, or a move without room would stop the cluster for good, as in [C34](C34.md).
- **Cost:** A full cluster that has a thin group for lack of room in one zone refuses uploads until it gets more room.
- **Test:** `test_a_cluster_finds_its_way_back_with_all_its_captures` and its seeded twin, in `tests/placement/test_returns.py`. The tester's script passes.
