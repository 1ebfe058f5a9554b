# C144: on nearly full disks, slots move for ever after one fault, and no room is made

- **Found by** an independent tester of storage.
- **How it showed:** Twelve nodes in three zones were 77% full, mostly with published days. One was off until it was given up on, and came back with its disk. With every node up, slots then moved "to keep them safe" three times a second, for the two minutes that the test went on, and 200 MB were "left to move". Once the disks were full, a file was refused, and `health` said that no room is made "since an audit is owed". Damaged captures on one or two disks did the same. With two, 15 copies stayed missing. Without a fault, the slots stayed at rest, and room was made. With quotas of 40 MB it showed in one of two runs with the node off, one of two with one damaged disk, and both with two. It did not in two emptier runs with two damaged disks, or in one with the node off and quotas of 120 MB, so larger disks may be less prone to it.
- **Cause:** The fixes of [C143](C143.md) and [C170](C170.md) judge room in two ways. `Balancer._disks` (`control/balancer.py`) counts surplus copies as room, also those that can't go until they are replaced. `Balancer._stuck` goes by the spare bytes of now. So `mended` (`control/balance.py`) gives a slot to a node that is stuck with it at the next audit, and moves it on. Each move makes more surplus copies, and so more such room. Each also owes an audit, which holds every early deletion up (`fault`, in `control/crowding.py`). A stuck slot also counted its own node against its zone, so it went to any zone, and then moved again for crowding that.
- **Fix:** A move for lack of room goes by the measure that makes a node stuck: the spare bytes of now, less the copies under way and the room that making one takes (`Space.ready`). It crowds no zone, and waits until the last moves have been audited. So the new node isn't stuck with the slot.
  A node vacates a group only once until the group is whole again, and such a group then also goes by the room of now. Only the moves that the layout itself calls for still count on surplus copies going, as [C143](C143.md) needs, and each of those happens once.
- **Cost:** If no node has the room now, missing copies wait until room has been made. A new coordinator doesn't know which nodes have vacated a group, so each may do it once more.
- **Test:** `test_slots_come_to_rest_after_two_disks_are_damaged`, in `tests/placement/test_rest.py`. The tests in `tests/placement/test_returns.py` also demand that the slots come to rest. The tester's script passes.
