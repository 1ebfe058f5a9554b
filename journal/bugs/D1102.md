# D1102: thinned earlier days made `hunt` invent floods

Status: fixed by the hour, and open by the minute. A thinned day has no baseline by minute for quiet destinations, so a routine burst is still listed as a flood, with the words "in the minutes that those still keep". `test_a_routine_burst_is_no_flood_beside_thinned_days` is an expected failure.

- **Found by** a tester of the table's readers, before its release.
- **How it showed:** Routine traffic was a flood "against under 600 on earlier days".
- **Cause:** A profile took a destination's hours from its minutes, and a thinned day keeps those only for busy destinations.
- **Fix:** On a thinned day the hours come from the rows, and only the measures by minute from the minutes. That costs one more scan.
- **Test:** `test_a_hunt_has_every_destinations_hours_after_its_minutes_have_gone`, in `tests/analysis/test_table_edges.py`.
