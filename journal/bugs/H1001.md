# H1001: A file with empty hours that passes a midnight is taken for strays

- **Found by** a tester's recorded check of release 0.10.0.
- **How it showed:** A file of equal bursts over three days gave its middle day a gap of 24 hours, and hid an overlap there.
- **Cause:** `Receipt.strays` took all of a file's packets in other days for one run, even if the receipt had the verdict on the whole file.
- **Fix:** That estimate is only for receipts from before release 0.8.0. So a file that is scattered evenly over hundreds of days now has no strays, as the manual says. Published versions keep their gaps.
- **Test:** `test_bursts_of_one_size_are_no_strays_though_their_other_days_have_ten_times_as_many` in `tests/client/test_stray_times.py`.
