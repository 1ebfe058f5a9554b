# C1: one node that was off had captures deleted a week early

- **Found by** an independent tester of the cluster's core.
- **How it showed:** One of six nodes stopped, with the disks 49% full. The oldest day's captures expired within 20 s. A node in a zone of its own did the same.
- **Cause:** Stripes without six safe places get full copies, which filled the disks, and early expiry believed any full disk.
- **Fix:** Nothing goes early while a node is silent, failing or being drained, or while such copies exist. `health` gives the reason. See [evidence](../evidence.md).
- **Cost:** The copies still fill such disks, and uploads then stop until the node is back or room is made. A cheaper stand-in was not tried.
- **Test:** `test_one_machine_costs_no_capture`, in `tests/placement/test_room.py`.
