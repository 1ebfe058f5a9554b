# C180: after two nodes have been away, a nearly full cluster makes no room, and takes no file for good

- **Found by** an independent tester of the cluster's core.
- **Promise:** A cluster that is out of room lets its oldest published captures go, and a wait for surplus copies "ends by itself" (docs/placement.md, OPS-8).
- **How it showed:** Seven nodes in three zones were 77% full of published days. Two were off until they were given up on, and came back with their disks. From then on `health` said "ok", with 20 to 50 MB "left to move, for about 2 s", and that never changed. When uploads had filled the disks, they were refused for the 150 s that the test went on, with every node up. `health` said that no capture goes early since "garbage goes first". It showed in four of seven runs, with quotas of 60 MB. It also showed in one of two runs with one zone of two nodes off. Two runs with 240 MB did not end in time. No data was lost.
  It also showed once with no node given up on: uploads filled the disks during a swap "to even out disks", and one shard of 1.3 MB was then on two nodes. So it may need no fault at all, though four runs of plain sending, which made room about 30 times, didn't show it. With no node given up on, and no file sent while copies were moving, room was made.
- **Cause:** There are two steps.
  1. `_filler` (`control/balance.py`) gives the node that returns first the first vacant slot, which may have been the other's. The two then swap their shards. A stripe isn't safe with two shards on one node, so neither may delete its old shard before the other has it, and both fill up half way. `_relief` finds no node outside the group, and since the fix of [C144](C144.md) nothing moves a slot on.
  2. `Audit._mend` (`control/audit.py`) adds each copy beyond the number of homes to `Trouble.extra`, even one that `_staying` keeps because the stripe needs it. `RoomMaker._brief_garbage` takes those bytes for garbage, so `would_make_room` holds for ever. In one run, 9 MB on the two nodes were counted so. This sum came with the fix of [C142](C142.md).
- **Fix:** Surplus copies count as lasting while none can go and no absent copy has room, even with the garbage gone (`are_stalled` in `control/crowding.py`). Room is then made as usual, and the swap goes on in it.
  The tester's script then passed in eight runs of eight. It had failed in one of three just before.
- **What that left:** The room that a stalled swap held cost published captures. One simulated schedule in nine showed it, in a test of [C801](C801.md).
- **Second fix:** The audit knows each node's spare room (`Audit._futile`). It orders no shard onto a node that must keep another of that stripe, because that one's new home lacks room. Once the cluster needs room, such copies that exist go again, after the others have been read and if the stripe is as safe without them. The swap goes on when there is room.
- **Not chosen:** Undoing the swap in the table, which worked by hand. But the table doesn't record a swap's earlier order, and undoing one that is mostly done needs the very room that is lacking. Going by the stripe needs neither.
- **What is left:** A swap can still wait on nearly full disks until room is made or [nodes are added](C203.md), and `health` gives it a time that is too short. It holds no room that a capture could have, unless its slot has left a node that is being drained.
- **Tests:** `test_room_is_made_though_a_swap_of_slots_has_stalled_half_way` and `test_a_stalled_swap_gives_its_second_copies_back_before_a_capture_goes`, in `tests/placement/test_room_for_repairs.py`.
