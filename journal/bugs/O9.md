# O9: an upgrade that started one zone at a time never ended

- **Found by** an independent tester of the operator's tools.
- **How it showed:** With all 18 nodes up, the log said that too few were up for three copies across zones.
- **Cause:** All placement groups were made from the first nine nodes, and no slot moved while the cluster was halted.
- **Fix:** No group is made before the old members are entered. Slots also move during the migration, which frees a cluster that 0.5.0 left in that state.
- **Cost:** None.
- **Test:** `test_it_ends_though_one_zone_starts_first`, in `tests/releases/test_absent_nodes.py`.
