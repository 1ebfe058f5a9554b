# O522: One stray time makes a watcher end a withdrawal

- **Found by** an independent tester of the fixes to the archive, restores and full disks. Release 0.7.0 has it too.
- **How it showed:** East's sign-off of a published day is withdrawn. A file of four days later has one packet with a wrong time in that day. East's watcher then signs the day off, and neither the cluster's readers nor the archive's get the caveat any more. It takes no fault. If the day has expired, the withdrawal stands.
- **Promise:** docs/caveats.md says that a reader is told if a tap has withdrawn its sign-off. docs/taps.md lets a watcher sign again once it "has added packets", but docs/captures.md says that strays are no part of the time that their file covers. They don't show that the missing files have come.
- **Cause:** `DayIndex.offer` in `store/index.py` calls `Day.resumed_by` for any receipt with packets, and the watcher signs off each day of an acknowledgement, its `stray_days` too.
- **Suggested fix:** Let no stray receipt resume a tap, and have a watcher sign off no day for strays alone.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o522_one_stray_time_ends_a_withdrawal.py`.
