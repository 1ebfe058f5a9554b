# R525: One busy hour hides a beacon that lasts all day

- **Found by** an independent tester of the fixes to the watchers and the analysts' answers.
- **How it showed:** A new link to an outside address has exactly 20 packets in every hour, but 300 in hour 12, as when an implant is given a task. `hunt --all` lists nothing. So it does with 4,000, and with 20,000 it lists only a transfer in hour 12. Release 0.7.0 has it too.
- **Promise:** docs/hunting.md reports a beacon when a new link has even counts for 6 hours. This one has them for 12 hours, and then for 11. [hunt-episodes](../hunt-episodes.md) says that an upload no longer hides an earlier beacon on its link.
- **Cause:** `_even_stretches` in `analysis/hunt/beacons.py` cuts a link's hours only at a pause of three. A beacon that goes on calling has no pause, so `_evenness` counts the busy hour into its variation.
- **Fix:** Before a new link is judged, `_without_bursts` levels the hours that lie between active ones and have over three times the packets of the others. There may be two, or any number if six other hours are even.
- **Cost:** Any new link with even keep-alives and some bursts is a beacon too.
- **Test:** `test_a_busy_hour_hides_no_beacon` and `test_many_busy_hours_hide_no_beacon` in `tests/analysis/test_hunt_episodes.py`.
