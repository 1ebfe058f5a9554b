# R622: A scanner's scan of other hosts hides the beacons to it

- **Found by** an independent tester of the fixes to the analysts' answers.
- **How it showed:** Twelve inside hosts call a new outside address in every hour. If that address also tries five other hosts an hour, `hunt --all` lists none of the beacons. The fix of [R603](R603.md) caused it, so no release has it.
- **Cause:** `_beacons` in `analysis/hunt/incidents.py` took any 11 even links of a scanner for its scan.
- **Fix:** A scan explains even links only if they number half of its targets, or 100. One that stands out by its new peers explains none, since that rule counts only links with fewer packets than any beacon has.
- **Cost:** A repeated scan of which only a few links are even has those listed.
- **Still open:** A hundred callers of an address that scans 100 hosts an hour still pass for its targets. If it answers them, the counts are those of a repeated scan that they answer. If it doesn't, the direction would tell, but a beacon's event doesn't note that. `tests/analysis/test_hunt_open_cases.py` has its expected failure.
- **Test:** `test_a_scan_of_other_hosts_hides_no_beacons_to_the_scanner` in `tests/analysis/test_hunt_crowds.py`.
- **Ended** for days that have the table, by [the redesign](../hunt-on-the-table.md), which also replaced the tests above: `test_a_flood_that_returns_and_an_answered_scan_are_no_beacons_and_hide_none` in `tests/analysis/test_hunt_table.py`.
