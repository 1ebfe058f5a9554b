# R605: A slow sweep hides a burst to servers that the host already knew

- **Found by** an independent tester of the taps and the analysts' answers.
- **How it showed:** A host tries two new inside addresses in each hour, with one packet each. In hour 17 it sends 20,000 packets to 20 inside servers that it also used the day before. `hunt --all` lists only a scan of 48 destinations. Without the sweep it lists the burst. Release 0.7.0 has it too.
- **Promise:** docs/hunting.md reports a change from 2,000 packets in an hour. This is a variant of [R524](R524.md).
- **Cause:** `accounts_for` in `analysis/hunt/incidents.py` lets a sweep take in any number of inside packets, since a new neighbour may get many. It doesn't ask whether they went to new ones.
- **Fix:** A rise in an inside host's packets notes whether the day's new links can hold half of it. If they can't, a sweep explains no more of it than a scan of the internet would.
- **Cost:** None is known.
- **Still open:** New links are counted by the day, so large ones in another hour still let the sweep take the burst in. Counting them by the hour would fix it, but changes the native loop and every hunt's tables. That wasn't tried. `tests/analysis/test_hunt_open_cases.py` has its expected failure.
- **Test:** `test_a_slow_sweep_explains_no_packets_to_old_peers` in `tests/analysis/test_hunt_episodes.py`.
- **Ended** for days that have the table, by [the redesign](../hunt-on-the-table.md), which also replaced the tests above: `test_a_slow_sweep_hides_no_burst_to_known_servers` in `tests/analysis/test_hunt_table.py`.
