# H4: a coordinator that nobody could call was never replaced

- **Found by** an independent tester who checked recorded histories under partitions.
- **How it showed:** No file went in for 103 s, with four of five nodes well.
- **Cause:** Standbys watched only its heartbeats and commits, which need nobody to reach it.
- **Fix:** Standbys [canvass a few nodes](../one-way-links.md#the-coordinator), and take over if most can't work with the coordinator and can with them.
- **Cost:** Three small calls every 2 s for each standby. The takeover waits 10 s, and a second more for every 20 nodes. In the script, a file went in 38 s after the fault began.
- **Test:** `test_a_coordinator_that_most_nodes_cannot_work_with_is_replaced_for_good` and `test_a_standby_with_bad_links_deposes_nobody`, in `tests/simulation/test_one_way_links.py`.
- **Script:** It was rerun with `cluster found` after `cluster init`, and is otherwise unchanged.
