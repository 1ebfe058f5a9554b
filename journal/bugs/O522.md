# O522: One stray time makes a watcher end a withdrawal

- **Found by** an independent tester of the fixes to the archive, restores and full disks. Release 0.7.0 has it too.
- **How it showed:** East's sign-off of a published day is withdrawn. A file of four days later has one packet with a wrong time in that day. East's watcher then signs the day off, and neither the cluster's readers nor the archive's get the caveat any more. It takes no fault. If the day has expired, the withdrawal stands.
- **Promise:** docs/caveats.md says that a reader is told if a tap has withdrawn its sign-off. docs/taps.md lets a watcher sign again once it "has added packets", but docs/captures.md says that strays are no part of the time that their file covers. They don't show that the missing files have come.
- **Cause:** `DayIndex.offer` in `store/index.py` calls `Day.resumed_by` for any receipt with packets, and the watcher signs off each day of an acknowledgement, its `stray_days` too.
- **Fix:** A receipt that has only strays in a day no longer lets its tap's watcher end a withdrawal.
- **Cost:** None. A watcher may still sign off a day in which its tap has only strays and has withdrawn nothing.
- **Test:** `test_only_a_real_part_of_a_file_lets_a_watcher_end_a_withdrawal` in `tests/client/test_strays_in_old_days.py`.
