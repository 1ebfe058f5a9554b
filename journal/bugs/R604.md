# R604: A busy hour beside a silent one still hides a beacon

- **Found by** an independent tester of the taps and the analysts' answers.
- **How it showed:** A new link has 20 packets in every hour, but 420 in hour 12 and none in hour 13. `hunt --all` lists nothing. If the silent hour is 15, it lists the beacon. Nor is a link listed that calls in every other hour and has one busy hour. Release 0.7.0 has it too.
- **Promise:** docs/hunting.md reports a beacon when a new link has even counts for 6 hours, but for up to two busy hours. This one has them for 12 hours, and then for 10. It is a variant of [R525](R525.md).
- **Cause:** `_without_bursts` in `analysis/hunt/beacons.py` levels an hour only if both of its neighbours have packets. One silent hour is no pause, so `_even_stretches` doesn't cut there either.
- **Fix:** A busy hour is levelled if no pause parts it from an active hour on either side.
- **Cost:** None.
- **Test:** `test_a_busy_hour_beside_a_silent_one_hides_no_beacon` in `tests/analysis/test_hunt_crowds.py`.
