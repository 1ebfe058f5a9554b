# D1101: `hunt` lost long floods once a day's captures had expired

Status: fixed.

- **Found by** a tester of the table's readers, before its release.
- **How it showed:** A flood of 2.1 million packets on a /24 was found before the expiry, and not after.
- **Cause:** A profile took a destination's hours from its minutes, and a thinned day keeps those only for busy destinations.
- **Fix:** On a thinned day the hours come from the rows, and only the measures by minute from the minutes. That costs one more scan.
- **Test:** `test_a_hunt_has_every_destinations_hours_after_its_minutes_have_gone`, in `tests/analysis/test_table_edges.py`.
