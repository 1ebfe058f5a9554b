# C3: a rebuild of one day made another day's captures expire

- **Found by** an independent tester of the cluster's core.
- **How it showed:** A rebuild of 17 s took the disks from 70% past full. The other day's capture went before the rebuild's garbage did.
- **Cause:** The time at which there had last been room was noted only by the janitor's passes, which yield to a close.
- **Fix:** A watch of its own restarts the 10 s while a round runs, or while replaced snapshots or enough garbage are left to delete.
- **Cost:** A full cluster makes room some seconds later.
- **Test:** `test_the_room_that_a_long_rebuild_takes_costs_no_capture`, in `tests/placement/test_room.py`.
