# C58: a cluster that was drained from six nodes to five never made room

- **Found by** an independent tester of the fixes to storage, by reading. The test then showed it.
- **How it showed:** Its disks filled, and no upload was taken again.
- **Cause:** Its old stripes had full copies for lack of places, which passed for a fault that would be mended. Those groups were also audited again every second, which restarted the 10 s that must pass.
- **Fix:** Drained nodes count as places that an operator has given up. The groups are audited again only while they hold the expiry up.
- **Cost:** None.
- **Test:** `test_room_is_made_in_a_cluster_that_was_drained_to_too_few_nodes_for_a_stripe`, in `tests/placement/test_room.py`.
