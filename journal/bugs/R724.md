# R724: On a quiet day, a server is blamed for its tap's outage

- **Found by** an independent tester of the fixes to the archive and to `hunt`.
- **How it showed:** A tap sees only a server that sends 2,000 packets an hour. It is off for six hours on a day when the other taps see a third of their usual, as on a holiday. `hunt` lists the quiet tap, and also a silence of the server, which was up. On an ordinary day it lists only the tap. So does release 0.8.0 on both, so the fix of [R704](R704.md) caused this.
- **Promise:** docs/hunting.md says that one incident is one finding, and that a silence is put down to quiet taps that lack at least half as many packets.
- **Cause:** `may_hide` in `analysis/hunt/taps.py` takes what a tap lacks from its finding's `baseline`, which `quiet_taps` has scaled down by the other taps. What the server lacks is not scaled.
- **Fix:** A quiet tap is taken to lack the most that an earlier day had in those hours, if that is more than was expected.
- **Cost:** A tap that was flooded in those hours of an earlier day explains more than it should.
- **Test:** `test_a_quiet_tap_explains_its_hosts_silence_on_a_holiday_too` in `tests/analysis/test_hunt_outages.py`.
