# P303: With `keep_days`, an archived 1970-01-01 refuses current files

- **Found by** an independent tester of captures.
- **How it showed:** One packet with an unset clock made the day 1970-01-01, which expired at once. Each later file with such a packet was refused whole.
- **Cause:** A stray day is always older than `keep_days`, and an expired day refuses uploads.
- **Fix:** A day stays if most of its receipts are strays. To ask that of all would let one whole file from an unset clock send the day away.
- **Cost:** Stray days stay for good. One that has expired already must be taken back once.
- **A real day that has expired** still takes no packet. If a file has only strays there, its other days now take their parts, and the sender gets status 424 in place of an acknowledgement. So today's day has all its packets, and the tap keeps the only copy of the strays. The same goes for strays that span over 2 s of a capture that is no longer kept (`node/stray_days.py`). [The options](../waiting-strays.md) include one that was undone. The cost is an exception to "counted or refused whole".
- **Left:** That file holds its tap's sign-off until it is sent again, with the day back or with `--separate`. In the second case it is still refused whole by `build`, or if it lacks room. The expected failures are `test_a_file_with_a_wrong_time_in_a_real_expired_day_is_acknowledged` and `test_strays_that_are_seconds_apart_get_no_file_refused`.
- **Test:** `test_a_day_of_stray_times_stays_and_so_refuses_no_later_file` and those after it in `tests/site/test_archive_home.py`, and `tests/client/test_strays_in_old_days.py`.
- **The half about a capture that has gone is ended** by [the rule that counts records](../counting-records.md). An expired day must still be taken back.
