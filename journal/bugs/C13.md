# C13: one node's quota deleted every replaced version

- **Found by** an independent tester of the cluster's core.
- **How it showed:** One of three nodes ran for ten seconds with a mistyped `disk_bytes`, and version 1 was gone.
- **Cause:** One disk of three is the third that made a cluster short of room.
- **Fix:** That takes two full disks. Versions also stay while a node is silent or failing.
- **Cost:** Versions may hold room for `keep_versions_s` in a full cluster with a fault.
- **Test:** `test_one_small_quota_costs_no_replaced_version`, in `tests/placement/test_room.py`.
