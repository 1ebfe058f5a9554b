# R601: A follower drops a flood that lies within a slow crowd's hours

- **Found by** an independent tester of the taps and the analysts' answers.
- **How it showed:** Over a day, 600 new sources send a host one packet each, which a follower reports as a flood. A late file then has 80,000 packets from 40 other sources in hour 17. `hunt` lists two floods with two ids, but the follower never reports the second. If both are there at its start, it reports only the stronger. Release 0.7.0 lists only the slow crowd, even in `hunt`.
- **Promise:** docs/hunting.md says that `--follow` prints each new finding once.
- **Cause:** `_new_id` in `analysis/hunt/follow.py` takes a finding for reported if it shares any hour with a reported one of that kind and address. But `_by_time` in `incidents.py` keeps a heavy rise apart from a light sum over the day, and that sum keeps all of its hours.
- **Fix:** A report stands for only one finding of a hunt: the one that shares most hours with it, and of those the shortest.
- **Cost:** An incident that a late file splits in two gets a second report.
- **Test:** `test_a_follower_reports_a_flood_and_the_slow_crowd_around_it_once_each` in `tests/analysis/test_hunt_crowds.py`.
