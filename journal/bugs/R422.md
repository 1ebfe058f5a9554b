# R422: A follower drops the incident before one that passes midnight

- **Found by** an independent tester of the fixes to analysts' answers.
- **How it showed:** A host scans 5,000 addresses in hour 3, and 700 an hour from 23:00 to 01:00. A follower that starts after that prints the second scan twice, under two ids, and never prints the first. A plain `hunt` of both days lists the first. By reading, it is the same after a follower's outage. Release 0.7.0 joined the two scans, as [J307](J307.md) says.
- **Promise:** docs/hunting.md says that `--follow` prints each new finding once.
- **Cause:** The follower hunts the later day first. What went on past midnight has the id of the earlier day's first incident ([R428](R428.md)), and is stored with no hours. `_new_id` in `analysis/hunt/follow.py` then takes the first scan for one that an earlier release has reported, and the second for a new one.
- **Suggested fix:** Store a finding that has `since` with hour 23 of that day as its span, so that hours tell it from the others.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/r422_a_follower_drops_the_incident_before_one_at_midnight.py`.
