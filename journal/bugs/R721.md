# R721: A host's dozen beacons are dropped as a flood that no day had

- **Found by** an independent tester of the fixes to the archive and to `hunt`.
- **How it showed:** An inside host sends 3,000 packets an hour. At 20:00 it begins to call twelve new outside addresses, each with 180 packets an hour. No day's `hunt` lists any of this, even with `--all`, and no note tells of it. With ten addresses, all are listed. Release 0.8.0 lists all twelve from the second day on. So the fix of [R705](R705.md) caused it.
- **Promise:** docs/hunting.md reports a new link with even counts for six hours, to a peer with under ten other callers.
- **Cause:** `_beacons` in `analysis/hunt/incidents.py` drops the links that began on an earlier day and share an end, if `_is_flood_sized` holds. It takes for granted that their first day listed a flood or a scan. A host's twelve peers are no scan, its packets have not doubled, and the first day has too few hours for a beacon.
- **Fix:** Only a crowd that shares its peer is dropped. That peer had no callers before, so its first day listed a flood.
- **Cost:** A returning flood whose victim answers evenly is listed as beacons again, as in 0.8.0.
- **Test:** `test_a_busy_hosts_many_beacons_are_listed_though_they_began_the_day_before` in `tests/analysis/test_hunt_crowds.py`.
