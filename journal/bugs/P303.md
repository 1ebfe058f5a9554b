# P303: With `keep_days`, an archived 1970-01-01 refuses current files

- **Found by** an independent tester of captures.
- **How it showed:** One packet with an unset clock made the day 1970-01-01, which expired at once. Each later file with such a packet was refused whole.
- **Cause:** A stray day is always older than `keep_days`, and an expired day refuses uploads.
- **Fix:** A day stays if most of its receipts are strays. To ask that of all would let one whole file from an unset clock send the day away. A day that has expired keeps its stray times [waiting](../waiting-strays.md), and the next `archive` run brings it back to count them.
- **Cost:** Stray days stay for good. A real day that a wrong time falls in is on the disks for `keep_days` again.
- **Left:** Strays that span over 2 s get their file refused, in a day that has expired or beside a file that has, unless it comes with `--separate`. Letting them pass was tried, and counted packets twice ([J460](J460.md)). The expected failure is `test_strays_that_are_seconds_apart_get_no_file_refused`.
- **Test:** `test_a_day_of_stray_times_stays_and_so_refuses_no_later_file` in `tests/site/test_archive_home.py`, `tests/site/test_waiting_strays.py` and `tests/client/test_strays_in_old_days.py`.
