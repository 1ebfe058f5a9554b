# R213: A nightly backup hides the fault of a tap that has just grown

- **Found by** a developer, from a lead.
- **How it showed:** Beside a busy tap, one hears 50 packets an hour and a backup at 2:00. On the third day it hears 2,000 an hour, and dies at 20:00. `hunt` reports nothing, though without the backup it does. The same holds for an office whose nights become busy. It came with the fix of [R193](R193.md).
- **Cause:** `tap_profile` in `analysis/hunt/ordinary.py` allowed for growth only if no hour of the earlier days had traffic.
- **Fix:** The hours that never had traffic are judged among themselves. If most have some now, as much is expected in those that usually have 10 packets or more and have lost three quarters of them. [R225](R225.md) narrowed this rule.
- **Cost:** An hour that is as silent as it always was is not reported. The counts are then those of a sound tap with a long flood at night.
- **Test:** `test_stray_packets_and_silent_nights_neither_make_nor_hide_a_quiet_tap` in `tests/analysis/test_dead_tap.py`.
