# R705: A returning flood's sources are listed as beacons, and crowd out a real one

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** On two days in a row, 300 outside sources each send a new victim ten packets an hour from 04:00 to 18:00. The second day's `hunt` lists 200 of them as new beacons. That is the limit, so an inside host's real beacon of that day is left out. If the flood comes on only that day, the real beacon is the only one. Release 0.7.0 has it too. It is a gap in the fix of [R529](R529.md).
- **Promise:** docs/hunting.md says that a flood's sources get no findings of their own, and that a beacon's `peer` has under 10 other callers.
- **Cause:** The first day makes the second flood no news, so it never reaches `_beacons` in `analysis/hunt/incidents.py`. The links still count as new, since `_of_day` in `beacons.py` takes any days in a row for one run, and counts the victim's callers only before that.
- **Options that fail:** The second flood is no event at all, and the first isn't either, since each day is the other's baseline. So no flood can explain the links. Counting a peer's callers on the run's days would drop a dozen hosts' real beacons on their second day, and miss a victim's even replies.
- **Fix:** In part. Even links to one peer that began on an earlier day are dropped if they have a flood's size: 100 links, or over ten with 2,000 packets an hour. Such a crowd was listed as a flood on its first day.
- **Still open:** If an inside victim answers evenly, its replies are listed as its own beacons. Dropping those too was tried, and hid a busy host's real ones, which have the same counts ([R721](R721.md)).
- **Cost:** The returning flood itself is no news, like any that earlier days had.
- **Test:** `test_a_returning_floods_sources_are_no_beacons` in `tests/analysis/test_hunt_crowds.py`.
- **Ended** for days that have the table, by [the redesign](../hunt-on-the-table.md), which also replaced the tests above: `test_a_flood_that_returns_and_an_answered_scan_are_no_beacons_and_hide_none` in `tests/analysis/test_hunt_table.py`.
