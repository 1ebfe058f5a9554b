# H603: A healed day counts a brief overlap twice, if the next file came while the first was lost

- **Found by** an independent tester of the core. Release 0.7.0 has it too. It has the cause of what is left of [J301](J301.md), but nothing has expired, and both files are kept when the day is published.
- **How it showed:** Every stored copy of a file was lost. A restarted writer's file, with 0.3 s in common, was acknowledged whole. The first was sent again, which healed the day. A rebuild then published 400,300 packets for 400,000. Without the loss it was exact.
- **Promise:** Sending a lost file again heals its day (docs/recovery.md), and each packet counts once (the brief). docs/captures.md excepts only a file that is no longer kept.
- **Cause:** `collate` in `work/collating.py` takes a capture that can't be read for one with nothing in common, unless the samples show a common packet. It doesn't tell a lost capture from an expired one. The upload that heals it only replaces the bytes, and compares nothing.
- **Suggested fix:** Note in the later receipt that the reading is owed, and make it when the lost capture comes back. Or have a file wait while it overlaps a lost capture of its tap in time.
- **Test:** `tests/finds/core/h603_a_healed_day_counts_an_overlap_twice.py`.
