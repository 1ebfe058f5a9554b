# C403: Once the smaller machines are full, every copy of a new capture goes to the largest

- **Found by** an independent tester of the core.
- **How it showed:** Two machines have one disk each, and a third has four. The small ones fill with published captures, with no fault. No old capture is then deleted. Uploads go on, with all three copies on the large machine, and no audit can move them. `health` only warns. When that one machine loses its disks, an acknowledged capture of an unpublished day is gone. Its packets outlast that only if a round has already added them.
- **Promise:** README.md says that an acknowledged capture outlasts any two machines. docs/placement.md says that "two copies share one" machine when too few have room, but not that all three may.
- **Cause:** `can_upload` in `control/state/fullness.py` goes by `Layout.is_safe`, which counts nodes and zones. Three roomy nodes of one machine satisfy it, so the cluster is never out of room. `Layout.choose` then raises its limit for a machine to three, and `assembly.lost_nodes` accepts that. `_fits` in `control/audit/room_estimates.py` also counts only nodes.
- **Suggested fix:** Acknowledge no capture that lies on one machine of several. Judge `can_upload` and `_fits` by machines too, so that the oldest published captures go first. A refusal alone would stop such a cluster's uploads until those expire. `why_roomy` must then count machines, since the full disks may be a minority.
- **Fix:** None yet.
- **Test:** `tests/finds/core/c403_full_machines_put_every_copy_on_the_largest.py`.
