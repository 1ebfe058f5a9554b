# R303: One answer is made from two versions of a day

- **Found by** an independent tester of the readers.
- **How it showed:** After a late file, version 1's hour 14 was judged by version 2's hour 13.
- **Cause:** `--new-since` and `--against` looked the view's own day up again.
- **Fix:** A view keeps its look-ups, and other sides are opened from them. See [one-look-up](../one-look-up.md).
- **Cost:** None.
- **Test:** `test_the_earlier_hours_of_an_older_version_are_its_own` in `tests/analysis/test_one_version.py`.
