# H607: One stray time in the next day hides a gap before midnight

- **Found by** an independent tester of the core. Release 0.7.0 has it too.
- **How it showed:** A tap's files ended at 23:05, and the last had one packet dated at noon of the next day. Readers were told of no gap. With that packet dated a day later still, they were told of the missing 55 minutes.
- **Promise:** Strays neither make nor hide a gap, unless they are in a file's own hours or the hour next to them (docs/captures.md).
- **Cause:** A receipt knows only the names of its file's other days. So `stray_hours` in `plan/strays.py` joins any packet of the next day to a run that has hour 23, and `Coverage.adding` stretches the file to midnight. By reading, the same holds for hour 0 and the day before.
- **Fix:** When a file is parted by day, each part notes what the whole file shows: its own stray hours, and the days next to it that have only strays. No file crosses a midnight into such a day. That also ends the mirror case, in which a stray just after midnight passed for a real part of a file of the day before. An append goes on only from the day before, and no longer to a later day of its parent.
- **Cost:** A few bytes in format 5, in receipts with strays in or beside their day.
- **Receipts of earlier releases** have no such note. If one side of a midnight has ten times the other's packets, such a file now crosses it only if its sample ends in the hour next to it. Otherwise it covers only up to its own packets, and under eight of them cover nothing. So a pause at midnight within such a file may be told as a gap. A version that is already published keeps its gaps.
- **Still open:** Eight or more strays in a day's first or last hour pass for a real end of an old file of the next day. Its receipt is just like that of a long, quiet file that does cross, so no fix is left short of reading the capture again. A case of `test_nor_in_a_receipt_that_noted_no_strays` is expected to fail.
- **Tests:** `test_a_stray_beyond_a_midnight_takes_no_file_across_it` and `test_a_followed_files_stray_hides_no_gap` in `tests/client/test_stray_times.py`.
