# R124: A file that came in appends can count in two days

- **Found by** an independent tester of the readers.
- **How it showed:** `send --watch` sent one open file, whose first append crossed midnight. `taps` gives a file in each day, though docs/taps.md says that it counts in the day of its first packet. If a later append crosses midnight, the second day has no file. A file that is sent whole counts in each of its days too, so `taps` over a range of days can give more files than were sent. The packets are right.
- **Cause:** `tap_hours` in `plan/snapshot.py` counts a file for each receipt that continues no other, and the first append has such a receipt in each of its days.
- **Fix:** A file counts once in each day that has some of its packets, however it was sent, so an append counts if its parent has none of that day. The manual said "in the day of its first packet", and now gives this rule. A receipt doesn't record that day, the earliest day may be a stray packet's, and whole files have always counted in each of theirs.
- **Cost:** The files of several days still add up to more than were sent. Days that earlier releases added up keep their counts, and `verify` accepts them.
- **Test:** `test_a_file_counts_once_in_each_of_its_days_wherever_its_appends_end` in `tests/client/test_live.py`.
