# C403: Once the smaller machines are full, every copy of a new capture goes to the largest

- **Found by** an independent tester of the core.
- **How it showed:** Two machines have one disk each, and a third has four. The small ones fill with published captures, with no fault. No old capture is then deleted. Uploads go on, with all three copies on the large machine, and no audit can move them. `health` only warns. When that one machine loses its disks, an acknowledged capture of an unpublished day is gone. Its packets outlast that only if a round has already added them.
- **Promise:** README.md says that an acknowledged capture outlasts any two machines. docs/placement.md says that "two copies share one" machine when too few have room, but not that all three may.
- **Cause:** `can_upload` in `control/state/fullness.py` goes by `Layout.is_safe`, which counts nodes and zones. Three roomy nodes of one machine satisfy it, so the cluster is never out of room. `Layout.choose` then raises its limit for a machine to three, and `assembly.lost_nodes` accepts that. `_fits` in `control/audit/room_estimates.py` also counts only nodes.
- **Fix:** A capture's copies share a machine only if another is away, and never because another is full (`are_crowded_together`). Placing and `can_upload` both go by that, and `_fits` limits each machine too. If uploads stop only for lack of machines, `why_roomy` judges each machine as one disk. [The options](../machines.md#a-full-machine-is-not-an-absent-one) are recorded.
- **Cost:** In a cluster of two or three machines, one full machine stops the uploads, as one full node of three always has. If it is much smaller than the others, no capture goes early for it.
- **Test:** The three tests of room in `tests/placement/test_captures_stay_apart.py`. One of them replaces `test_a_machine_without_room_stops_no_upload_and_is_warned_of`, which asserted that such captures outlast only one machine.
