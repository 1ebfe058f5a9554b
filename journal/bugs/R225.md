# R225: One late hour is expected in all of a tap's nights

- **Found by** an independent tester of the readers. It is a side effect of the fix of [R213](R213.md). 57bde9bf is right, and 0.5.0 has the same finding.
- **How it showed:** Beside a steady tap, an office hears 5,000 packets an hour by day and 20 at night. One day it hears none at night, and works an hour longer. `hunt` ranks first a `quiet-tap` "where 65,000 were expected", for hours that usually have 260 in all. The manual expects growth only if most of the hours that never had traffic have some, and one of 14 has.
- **Cause:** `tap_profile` in `analysis/hunt/ordinary.py` takes the median of the idle hours that have a packet, so silent ones don't count against growth.
- **Fix:** Unless the tap never had traffic, it has grown only if most of its idle hours, and at least seven, have 100 packets or more.
- **Cost:** A tap that grows and then dies before that is judged by its usual hours, as before R213's fix.
- **Test:** `test_stray_packets_and_silent_nights_neither_make_nor_hide_a_quiet_tap` in `tests/analysis/test_dead_tap.py`.
