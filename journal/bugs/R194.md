# R194: A backup on most nights makes a small tap quiet all day

- **Found by** an independent tester of the readers. It came with the fix of [R163](R163.md).
- **How it showed:** Beside a busy tap, one hears 50 packets an hour, and 20,000 in hour 2 of every day but the second. On the fourth, which is just like the third, it "saw 1,150 packets in hours 0-1,3-23, where 460,000 were expected". With the backup on every day, or before that fix, it is not quiet.
- **Cause:** In `analysis/hunt/ordinary.py`, `tap_hour` takes a habit for the ordinary hour, so the rate is 20,000. `tap_profile` scales the day without a backup by its own 50, so all its hours count as full ones. That step is also behind [R193](R193.md).
- **Fix:** An hour is compared only with the same hour of the earlier days ([R193](R193.md)), so a backup says nothing of the other hours. A peak of under four hours counts only if most days had it, and the hour has no lasting traffic.
- **Cost:** If such a habit is missing one night, its hours are quiet, since it can't be told from a tap that was down for them.
- **Test:** `test_stray_packets_and_silent_nights_neither_make_nor_hide_a_quiet_tap` and `test_exactly_a_tap_s_lost_hours_are_quiet_after_weekends_and_backups` in `tests/analysis/test_dead_tap.py`.
