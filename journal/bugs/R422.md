# R422: A follower drops the incident before one that passes midnight

- **Found by** an independent tester of the fixes to analysts' answers.
- **How it showed:** A host scans 5,000 addresses in hour 3, and 700 an hour from 23:00 to 01:00. A follower that starts after that prints the second scan twice, under two ids, and never prints the first. A plain `hunt` of both days lists the first. By reading, it is the same after a follower's outage. Release 0.7.0 joined the two scans, as [J307](J307.md) says.
- **Promise:** docs/hunting.md says that `--follow` prints each new finding once.
- **Cause, before the fix:** The follower hunts the later day first. What went on past midnight has the id of the earlier day's first incident ([R428](R428.md)), and is stored with no hours. `_new_id` in `analysis/hunt/follow.py` then takes the first scan for one that an earlier release has reported, and the second for a new one.
- **Fix:** A follower stores the set of each finding's hours on its first day. What has passed midnight takes that day's last three.
- **Cost:** By reading, a slow scan of several days is printed twice if it has hour 0 now and had none of those three when it was first printed under another number.
- **Test:** `test_a_follower_reports_it_once_and_the_first_too` in `tests/analysis/test_hunt_episodes.py`.
