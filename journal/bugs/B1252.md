# B1252: retracting a day's first file told the drops of earlier days again

- **Found by** an independent tester's reading of the code, before its release.
- **How it showed:** A writer had dropped 1,000 packets on one day and 10 on the next. After the second day's first file was retracted, that day's readers were told of "up to 1,010".
- **Cause:** A day takes its counters' last readings before midnight. They were in a receipt of the file that first needed them, and went with it.
- **Fix:** Readings that the upload doesn't state itself get a receipt that belongs to no file.
- **Cost:** One more small receipt, for each counter and day, if the first file's statistics come after its packets.
- **Not a bug:** The same tester suspected that a pause file which is sent again reopens a deleted day. It does, as any file does, and the day that is filled again needs it to tell the pause. A watcher doesn't send it again by itself, even after a restart.
- **Test:** `test_a_days_first_file_is_retracted_without_the_last_reading_of_the_day_before` in `tests/analysis/test_drops.py`.
