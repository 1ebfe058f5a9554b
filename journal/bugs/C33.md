# C33: the first disk to fill stopped a cluster of three for good

- **Found by** an independent tester of the fixes to storage.
- **How it showed:** One of three equal disks reached 87% with the others at 80%, and no file was taken from then on. `health` didn't say why no capture went.
- **Cause:** Captures went early only when most disks were full. But leaves fill equal disks unevenly, and once uploads have stopped the others never fill.
- **Fix:** A cluster also [lacks room](../lack-of-room.md) when uploads have stopped, a full disk is like most in size, and half of all room is taken. `health` gives a reason whenever uploads have stopped.
- **Cost:** Another program that fills one disk can cost captures, if the cluster was within a fifth of being full anyway. A cluster that one much smaller disk or a lone zone has stopped still waits for an operator.
- **Test:** `test_room_is_made_when_the_first_of_equal_disks_to_fill_stop_the_uploads` and `test_one_machine_that_stops_the_uploads_costs_no_capture_and_health_says_why`, in `tests/placement/test_room.py`.
