# R723: A late file of yesterday hides today's outages

- **Found by** an independent tester of the fixes to the archive and to `hunt`.
- **How it showed:** Yesterday isn't published, since one tap's file of hour 23 hasn't come. Today a server behind that tap falls silent for six hours. `hunt --so-far --all` doesn't list it, and a follower doesn't print it until the file has come. Release 0.8.0 lists it, so the fix of [R703](R703.md) caused this. A follower now also prints a note for each of yesterday's snapshots, since the text has the snapshot's time.
- **Promise:** docs/hunting.md reports a host that is always on and falls to an eighth of its lowest. It also says that a follower's notes are printed once each.
- **Cause:** `hunt` in `analysis/hunt/search.py` adds yesterday's snapshot to the baseline as if it were whole. Hours that have yet to come then pass for a pause of each host, as in [R722](R722.md).
- **Fix:** That of R722. The note no longer names the snapshot.
- **Cost:** That of R722.
- **Test:** `test_a_taps_gap_on_an_earlier_day_hides_no_outage_behind_it` in `tests/analysis/test_hunt_outages.py`. Its last case has the late hours. The tester's script on a cluster listed the outage after the fix.
