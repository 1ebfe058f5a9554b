# R163: A flood makes a small tap's other hours quiet

- **Found by** an independent tester of the readers. It came with the fix of [R174](R174.md).
- **How it showed:** On its first day a tap hears 50 packets an hour from 8 to 17, and 20,000 in hour 12. `hunt` says that it "saw 450 packets in hours 8-11,13-17, where 180,000 were expected". Without the flood, or before that fix, it is not quiet.
- **Cause:** `without_strays` in `analysis/hunt/ordinary.py` lets a single hour make strays of up to 17 others, so `quiet_taps` takes the flood for the usual hour.
- **Fix:** None yet.
- **Test:** `tests/finds/readers/r163_flood_makes_a_small_tap_quiet.py`.
