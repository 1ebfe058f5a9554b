# C35: one node's lowered quota, or its disk filled by another program, had published captures deleted early

- **Found by** an independent tester of the fixes to storage.
- **How it showed:** One of five nodes was started with a quota a thousand times too low. Its copies moved to the others, which then filled, and the oldest day's captures went.
- **Cause:** Once emptied, such a disk looked like any small one.
- **Fix:** The catalog remembers the most that each disk could hold (`control/capacities.py`). Nothing goes early while one has a fifth less than most, and has lost a fifth more than most. `health` names it when the disks fill.
- **Cost:** A disk that is meant to be smaller must be drained and started again, or a full cluster waits. The catalog has a small record for each node, which a restore forgets.
- **Test:** `test_a_disk_that_has_lost_its_room_costs_no_capture_until_it_is_drained`, in `tests/placement/test_room.py`.
