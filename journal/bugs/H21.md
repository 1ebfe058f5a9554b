# H21: a `rebuild` that was called off returned 0

- **Found by** an independent tester who checked recorded histories under partitions.
- **How it showed:** `salvage` called a waiting rebuild off, a late file made the next version, and the command reported that as its own.
- **Cause:** A goal was only a cutoff and a version number.
- **Fix:** A day records the last version that a rebuild made, and a goal names that and the day's life. The command fails when its goal can no longer be reached, and so does a `publish` whose day is deleted.
- **Cost:** One optional field in a day's record.
- **Test:** `test_a_rebuild_that_is_called_off_fails` and the test after it, in `tests/calls/test_outcomes.py`.
