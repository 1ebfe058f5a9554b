# P126: the migration takes a sound file of three days for unreadable, if 0.4.0 took it again as it grew

- **Found by** an independent tester of the rule for copies.
- **How it showed:** A pcap began in 1970, and crossed midnight after its clock was set. 0.4.0 took it at 200 packets, after midnight, and at 400. After the upgrade, the log said that "this release can't read it: it would date packets in 2026-01-01". `packets` and `drill` lacked 200 of the last day's 250, and its conversion to pcapng was refused as a copy of a file that is "no longer kept". The counts stayed right.
- **Cause:** `_identified` in `work/migrating.py` calls any day a stray that the old receipt's `days` lack. Here those lack the middle day, to which the grown file added nothing.
- **Fix:** A day is a stray only if it has packets that the old receipt didn't skip. That also mends an early copy of a file of two days, which 0.4.0 took after the whole file.
- **Cost:** The migration counts one piece of such a file again.
- **Test:** `tests/releases/test_midnights.py`, on disks that 0.4.0 wrote. The bug's script passes unchanged.
