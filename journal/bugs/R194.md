# R194: A backup on most nights makes a small tap quiet all day

- **Found by** an independent tester of the readers. It came with the fix of [R163](R163.md).
- **How it showed:** Beside a busy tap, one hears 50 packets an hour, and 20,000 in hour 2 of every day but the second. On the fourth, which is just like the third, it "saw 1,150 packets in hours 0-1,3-23, where 460,000 were expected". With the backup on every day, or before that fix, it is not quiet.
- **Cause:** In `analysis/hunt/ordinary.py`, `tap_hour` takes a habit for the ordinary hour, so the rate is 20,000. `tap_profile` scales the day without a backup by its own 50, so all its hours count as full ones. That step is also behind [R193](R193.md).
- **Fix:** None yet.
- **Test:** `tests/finds/readers/r194_backup_on_most_days.py`.
