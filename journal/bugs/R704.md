# R704: Any quiet tap hides every outage of its hours, also behind other taps

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A server behind the tap west sends 2,000 packets an hour, and none from 10:00 to 16:00. The tap lab, which sees 150 an hour of other hosts, is quiet from 09:00 to 14:00. `hunt --all` lists only the tap, and no note tells of the server. Without the quiet tap, it lists the server. Release 0.7.0 has it too. Since [R530](R530.md), a dead tap also hides the later days of a server's outage that began before its own.
- **Promise:** docs/hunting.md reports a host that is always on and falls to an eighth of its lowest. It names no exception for a tap that never saw the host.
- **Cause:** `counts` in `analysis/hunt/search.py` drops a silence if half of its hours are those of any quiet tap. It doesn't ask whether the tap could have carried those packets.
- **Suggested fix:** Let quiet taps explain a silence only if they lack at least about as many packets in those hours. Say in a note how many silences were put down to them.
- **Fix:** None yet.
- **Test:** `tests/finds/readers/r704_a_quiet_tap_hides_another_taps_outage.py`.
