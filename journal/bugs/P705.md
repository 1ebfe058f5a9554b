# P705: A restart at midnight after a silence has its grown file refused

- **Found by** an independent tester of the fixes to counting. Release 0.8.0 has it too, and release 0.7.0 refuses such overlaps in any case.
- **How it showed:** A link was silent for four hours, and resumed at 23:59:40. The old writer's file ended with 24 packets from then on, which pass for strays. The new writer's file had the last 13 of them, with equal times, and was first sent when it had only those. Once it had grown by an hour, it was refused for sharing packets with the old one, so the days had 3,624 of 7,220 packets. It was exact without the early copy, and with everything two hours earlier. A watcher met it in 5 of 30 random cases in which the old file's end came in one upload with the rest.
- **Promise:** A tap's overlapping files count each packet once, and so do a growing file and its finished self (docs/taps.md).
- **Cause:** It wasn't traced. By reading, `collation` in `plan/overlaps.py` asks for no reading once the common time lies before what the grown file adds, so it has no run of its own with the old file. That file has only strays in the second day, and the later checks there don't know the early copy's run.
- **Suggested fix:** Let a grown file take over its early copies' runs in any case, as `_of_early_copies` in `plan/admission.py` does for a file that has gone.
- **Test:** `tests/finds/core/p705_a_restart_at_midnight_after_a_silence_is_refused.py` is expected to fail.
