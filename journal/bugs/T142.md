# T142: an early copy makes up for the whole file that a deletion took, if the watcher knew only the copy

- **Found by** an independent tester of the taps. It is a variant of [T74](T74.md) and [T124](T124.md).
- **How it showed:** The watcher sent a growing file's first 500 packets, and all 1,000 were sent by hand under the same tap. The day was deleted, and only the early copy was spooled again. The watcher signed off, with 500 of 1,000 packets. It doesn't if it sent the whole file itself.
- **Cause:** `DayIndex.delete` in `store/index.py` counts files by their first packet, and not their lengths. `SentLog._note_file` compares a file's length only with what this watcher sent of it.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t142_short_copy_makes_up_for_the_whole.py`.
