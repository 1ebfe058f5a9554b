# R524: A slow sweep of the site hides a burst to the internet

- **Found by** an independent tester of the fixes to the watchers and the analysts' answers.
- **How it showed:** A host tries two new inside addresses in each hour, with one packet each. In hour 17 it sends 10,000 packets to 20 outside addresses. `hunt --all` lists only a scan of 48 inside destinations. Without the sweep it lists the burst. Release 0.7.0 has it too.
- **Promise:** docs/hunting.md says that a host's scans of the site are a finding of their own, and reports a change from 2,000 packets in an hour. This is a variant of [R506](R506.md).
- **Cause:** `accounts_for` in `analysis/hunt/incidents.py` lets an event about new neighbours take in any number of packets in its hours, without asking where they went. A slow sweep has all the day's hours.
- **Fix:** A rise in an inside host's sent packets notes on which side most of it went. `_sides` puts it with a sweep only if that was inside.
- **Cost:** None is known.
- **Test:** `test_a_slow_sweep_explains_no_packets_to_the_internet` in `tests/analysis/test_hunt_episodes.py`.
