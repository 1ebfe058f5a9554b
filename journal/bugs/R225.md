# R225: One late hour is expected in all of a tap's nights

Status: open. Rank 3.

- **Found by** an independent tester of the readers. It is a side effect of the fix of [R213](R213.md). 57bde9bf is right, and 0.5.0 has the same finding.
- **How it showed:** Beside a steady tap, an office hears 5,000 packets an hour by day and 20 at night. One day it hears none at night, and works an hour longer. `hunt` ranks first a `quiet-tap` "where 65,000 were expected", for hours that usually have 260 in all. The manual expects growth only if most of the hours that never had traffic have some, and one of 14 has.
- **Cause:** `tap_profile` in `analysis/hunt/ordinary.py` takes the median of the idle hours that have a packet, so silent ones don't count against growth.
- **Fix:** None yet. Unless the tap never had traffic, ask that most idle hours up to its last packet have traffic, or at least `PROVING_HOURS` of them.
- **Test:** `tests/finds/readers/r225_one_late_hour_is_expected_all_night.py`.
