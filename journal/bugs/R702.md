# R702: A busy hour at midnight hides a beacon

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A new link has 20 packets in each hour from 19:00 to 05:00, but 420 in hour 23 or in hour 0. `hunt --all` lists nothing on either day. With the busy hour at any other time, it lists the beacon. Release 0.7.0 has it too. It is a gap in the fix of [R604](R604.md).
- **Promise:** docs/hunting.md reports a beacon when a new link has even counts for 6 hours, apart from far busier hours.
- **Cause:** `_of_day` in `analysis/hunt/beacons.py` levels each day by itself before it joins the two. A day's first and last hours are never amid others, so they stay as they are.
- **Fix:** The two days are joined first, and the last 24 hours are then levelled.
- **Cost:** None is known.
- **Test:** `test_a_busy_hour_at_midnight_hides_no_beacon` in `tests/analysis/test_hunt_crowds.py`.
