# R163: A flood makes a small tap's other hours quiet

- **Found by** an independent tester of the readers. It came with the fix of [R174](R174.md).
- **How it showed:** On its first day a tap hears 50 packets an hour from 8 to 17, and 20,000 in hour 12. `hunt` says that it "saw 450 packets in hours 8-11,13-17, where 180,000 were expected". Without the flood, or before that fix, it is not quiet.
- **Cause:** `without_strays` in `analysis/hunt/ordinary.py` lets a single hour make strays of up to 17 others, so `quiet_taps` takes the flood for the usual hour.
- **Fix:** In `tap_hour`, up to six hours of traffic may be a flood, and the ordinary hour is then the median of all hours with a packet. They are no flood if the tap began with them and otherwise heard under 10 packets an hour, as one does that has died.
- **Cost:** A first day can't always tell the two apart. A flood of seven hours on a small tap, or one in the first three hours of a tap with under 10 packets an hour, still makes its other hours quiet.
- **Test:** `test_stray_packets_and_silent_nights_neither_make_nor_hide_a_quiet_tap` and `test_exactly_a_tap_s_lost_hours_are_quiet_among_strays_and_floods` in `tests/analysis/test_dead_tap.py`.
