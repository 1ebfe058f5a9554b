# R704: Any quiet tap hides every outage of its hours, also behind other taps

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A server behind the tap west sends 2,000 packets an hour, and none from 10:00 to 16:00. The tap lab, which sees 150 an hour of other hosts, is quiet from 09:00 to 14:00. `hunt --all` lists only the tap, and no note tells of the server. Without the quiet tap, it lists the server. Release 0.7.0 has it too. Since [R530](R530.md), a dead tap also hides the later days of a server's outage that began before its own.
- **Promise:** docs/hunting.md reports a host that is always on and falls to an eighth of its lowest. It names no exception for a tap that never saw the host.
- **Cause:** `counts` in `analysis/hunt/search.py` drops a silence if half of its hours are those of any quiet tap. It doesn't ask whether the tap could have carried those packets.
- **Fix:** In part. Quiet taps explain a silence only if they lack at least half as many packets, and a note counts the addresses that were put down to them.
- **Still open:** A large quiet tap still explains a smaller host's outage behind another tap. A day's matrices don't say which tap saw a host, and the captures of earlier days may have gone, so only the note tells of it.
- **Test:** `test_a_quiet_tap_explains_only_a_silence_that_it_could_have_carried` in `tests/analysis/test_hunt_outages.py`. What is open is an expected failure beside it.
- **Ended** for days that have the table, by [the redesign](../hunt-on-the-table.md), which also replaced the tests above: `test_each_incident_is_one_finding_and_nothing_else_is` in `tests/analysis/test_hunt_table.py`.
