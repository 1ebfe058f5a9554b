# C71: two reports of full disks were misleading

- **Found by** an independent tester of the fixes to storage, by reading. The test then showed it.
- **How it showed:** `health` only warned though uploads had stopped, if the nodes with room shared no group. A rebuild that failed on full disks for another reason was said to have had no room.
- **Cause:** `health` judged for itself, without the groups. The rebuild's own error was dropped.
- **Fix:** The coordinator says whether uploads have stopped, and the reason for calling a rebuild off has its error.
- **Cost:** One more field in `get-status`.
- **Test:** `test_health_is_critical_whenever_the_coordinator_can_place_no_upload` and `test_a_rebuild_that_fails_on_full_disks_for_another_reason_names_that`, in `tests/placement/test_room.py`.
