# R525: One busy hour hides a beacon that lasts all day

- **Found by** an independent tester of the fixes to the watchers and the analysts' answers.
- **How it showed:** A new link to an outside address has exactly 20 packets in every hour, but 300 in hour 12, as when an implant is given a task. `hunt --all` lists nothing. So it does with 4,000, and with 20,000 it lists only a transfer in hour 12. Release 0.7.0 has it too.
- **Promise:** docs/hunting.md reports a beacon when a new link has even counts for 6 hours. This one has them for 12 hours, and then for 11. [hunt-episodes](../hunt-episodes.md) says that an upload no longer hides an earlier beacon on its link.
- **Cause:** `_even_stretches` in `analysis/hunt/beacons.py` cuts a link's hours only at a pause of three. A beacon that goes on calling has no pause, so `_evenness` counts the busy hour into its variation.
- **Fix:** Before a new link is judged, `_without_bursts` levels up to two hours that lie between active ones and have over three times the packets of any other.
- **Cost:** Any new link with even keep-alives and a burst or two is a beacon too. Three busy hours still hide one.
- **Test:** `test_a_busy_hour_hides_no_beacon` in `tests/analysis/test_hunt_episodes.py`.
