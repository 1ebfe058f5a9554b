# P705: A restart at midnight after a silence has its grown file refused

- **Found by** an independent tester of the fixes to counting. Release 0.8.0 has it too, and release 0.7.0 refuses such overlaps in any case.
- **How it showed:** A link was silent for four hours, and resumed at 23:59:40. The old writer's file ended with 24 packets from then on, which pass for strays. The new writer's file had the last 13 of them, with equal times, and was first sent when it had only those. Once it had grown by an hour, it was refused for sharing packets with the old one, so the days had 3,624 of 7,220 packets. It was exact without the early copy, and with everything two hours earlier. A watcher met it in 5 of 30 random cases in which the old file's end came in one upload with the rest.
- **Promise:** A tap's overlapping files count each packet once, and so do a growing file and its finished self (docs/taps.md).
- **Cause:** The grown file added nothing to the first day, so only the second asked for a reading. That had just the run's last four packets, which reach no file's beginning.
- **Fix:** If two files are read anyway, the days to which the upload adds nothing widen that reading too (`Inquiry.collations`).
- **Test:** `test_a_file_may_grow_after_a_restart_that_follows_a_silence` in `tests/client/test_overlaps_at_midnight.py`.
