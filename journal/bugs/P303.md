# P303: With `keep_days`, an archived 1970-01-01 refuses current files

- **Found by** an independent tester of captures.
- **How it showed:** One packet with an unset clock made the day 1970-01-01, which expired at once. Each later file with such a packet was refused whole.
- **Cause:** A stray day is always older than `keep_days`, and an expired day refuses uploads.
- **Fix:** A day stays if most of its receipts are strays. To ask that of all would let one whole file from an unset clock send the day away.
- **Cost:** Stray days stay for good. One that has expired already must be taken back once.
- **Left:** A wrong time in a real day that has expired still gets its file refused, until that day is taken back. So do strays that span over 2 s of a capture that is no longer kept, without `--separate`. Fixes of both were built, and [undone](../waiting-strays.md). The expected failures are `test_a_wrong_time_that_falls_in_a_real_expired_day_does_not_keep_its_file_out` and `test_strays_that_are_seconds_apart_get_no_file_refused`.
- **Test:** `test_a_day_of_stray_times_stays_and_so_refuses_no_later_file` in `tests/site/test_archive_home.py`, and `tests/client/test_strays_in_old_days.py`.
