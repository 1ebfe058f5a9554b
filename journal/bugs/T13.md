# T13: The watcher never signed off when the disk of its notes was full

- Found by: an independent tester of the taps and `build`.
- How it showed: The day was acknowledged, and no sign-off or message followed.
- Cause: Failed writes were dropped, and the days were read only from the file.
- Fix: All notes are kept in memory. A failure is reported once, and the file catches up when it can.
- Cost: Memory for each file in the spool.
- Test: `test_days_are_signed_off_while_the_notes_disk_is_full_and_noted_once_it_is_not`, in `tests/client/test_watcher_troubles.py`.
