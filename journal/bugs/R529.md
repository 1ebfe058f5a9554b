# R529: A long flood's sources are listed as beacons, and crowd out a real one

- **Found by** an independent tester of the fixes to the watchers and the analysts' answers.
- **How it showed:** For 14 hours, 300 outside sources each send about ten packets an hour to a host that had no callers before. Beside the flood, `hunt` lists 200 of them as beacons. That is the limit, so an inside host's real beacon of eight hours is left out, with only the note that the list was cut. Release 0.7.0 has it too.
- **Promise:** docs/hunting.md says that a flood's sources get no findings of their own, and that a beacon's `peer` has under 10 other callers.
- **Cause:** `_of_day` in `analysis/hunt/beacons.py` counts a peer's callers only on other days, and `causes` in `incidents.py` passes every beacon on without setting it against the floods.
- **Fix:** `_beacons` in `incidents.py` drops the beacons to a flooded host or prefix, if over ten from one side of the site lie within its flood's hours. So it does with those from the victim, which are its replies.
- **Cost:** A victim's own beacon is dropped with its even replies, if it lies wholly within the flood. So many inside hosts that call one new address as to flood it are one flood, and not a beacon each.
- **Test:** `test_a_long_floods_sources_are_no_beacons` and `test_no_floods_links_are_beacons` in `tests/analysis/test_hunt_episodes.py`.
