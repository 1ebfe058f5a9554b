# R529: A long flood's sources are listed as beacons, and crowd out a real one

- **Found by** an independent tester of the fixes to the watchers and the analysts' answers.
- **How it showed:** For 14 hours, 300 outside sources each send about ten packets an hour to a host that had no callers before. Beside the flood, `hunt` lists 200 of them as beacons. That is the limit, so an inside host's real beacon of eight hours is left out, with only the note that the list was cut. Release 0.7.0 has it too.
- **Promise:** docs/hunting.md says that a flood's sources get no findings of their own, and that a beacon's `peer` has under 10 other callers.
- **Cause:** `_of_day` in `analysis/hunt/beacons.py` counts a peer's callers only on other days, and `causes` in `incidents.py` passes every beacon on without setting it against the floods.
- **Suggested fix:** Drop the beacons whose peer is flooded in their hours.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/r529_a_long_floods_sources_pass_for_beacons.py`.
