# C402: The day 9999-12-31 can be neither published nor deleted

- **Found by** an independent tester of the core.
- **How it showed:** A pcapng file with one packet dated 9999-12-31 is acknowledged. Every round of that day then fails with an `OverflowError`. `delete` is refused because the day is unpublished, and `delete --give-up` because nothing is lost. So the request stands for good, and the whole file is kept. `build` ends with a traceback, after it has published the file's other day.
- **Promise:** docs/captures.md counts times up to the end of 9999. docs/recovery.md says that `publish` and then `delete` remove a stray day.
- **Cause:** `Coverage.adding` in `plan/coverage.py` asks `day_of` for the name of the next day, which no `date` can hold.
- **Fix:** It compares the days' numbers. The script then published and deleted the day.
- **Cost:** None.
- **Test:** `test_the_last_day_of_9999_needs_no_next_day` in `tests/client/test_stray_times.py`. With the day's name asked for again, it fails with the `OverflowError`.
