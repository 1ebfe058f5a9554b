# D319: A page's panels judge new links by different versions

- **Found by** a review of the code, and then reproduced by the test.
- **How it showed:** With one `snapshot`, a late file for the day before changed the answer.
- **Cause:** The console pinned only the selected days.
- **Fix:** `snapshot` has a second part, for the days of New since.
- **Cost:** The console keeps 32 snapshots in place of 16.
- **Test:** `test_a_snapshot_holds_the_earlier_days_too` in `tests/console/test_pins.py`.
