# G1004: Compare didn't say which side a caveat or a column was of

- **Found by** an independent tester, on release 0.10.0.
- **How it showed:** Two sides that shared a day had its caveats twice in one list. Two versions of one day had equal headings.
- **Cause:** A side was named only by its day, and its caveats not at all.
- **Fix:** Each side's caveats have a heading, and two versions of one day are named with their numbers. A caveat that holds for both sides is still under each.
- **Test:** `test_compared_versions_are_named_in_their_columns_and_over_their_caveats` in `tests/console/test_links.py`.
