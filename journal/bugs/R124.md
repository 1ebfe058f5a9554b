# R124: A file that came in appends can count in two days

- **Found by** an independent tester of the readers.
- **How it showed:** `send --watch` sent one open file, whose first append crossed midnight. `taps` gives a file in each day, though docs/taps.md says that it counts in the day of its first packet. If a later append crosses midnight, the second day has no file. A file that is sent whole counts in each of its days too, so `taps` over a range of days can give more files than were sent. The packets are right.
- **Cause:** `tap_hours` in `plan/snapshot.py` counts a file for each receipt that continues no other, and the first append has such a receipt in each of its days.
- **Fix:** None yet.
- **Test:** `tests/finds/readers/r124_appended_file_counts_in_two_days.py`.
