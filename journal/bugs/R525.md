# R525: One busy hour hides a beacon that lasts all day

- **Found by** an independent tester of the fixes to the watchers and the analysts' answers.
- **How it showed:** A new link to an outside address has exactly 20 packets in every hour, but 300 in hour 12, as when an implant is given a task. `hunt --all` lists nothing. So it does with 4,000, and with 20,000 it lists only a transfer in hour 12. Release 0.7.0 has it too.
- **Promise:** docs/hunting.md reports a beacon when a new link has even counts for 6 hours. This one has them for 12 hours, and then for 11. [hunt-episodes](../hunt-episodes.md) says that an upload no longer hides an earlier beacon on its link.
- **Cause:** `_even_stretches` in `analysis/hunt/beacons.py` cuts a link's hours only at a pause of three. A beacon that goes on calling has no pause, so `_evenness` counts the busy hour into its variation.
- **Suggested fix:** Leave out up to `SLIPS` hours that are far above the median before a new link is judged, as `_log_chance` does for an old one.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/r525_one_busy_hour_hides_a_beacon.py`.
