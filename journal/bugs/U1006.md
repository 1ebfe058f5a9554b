# U1006: "At least" was said of an earlier day's drops

- **Found by** an independent tester.
- **How it showed:** A day without drops was told of "at least 1,000".
- **Cause:** A count without a start was taken to begin with the day's first file.
- **Fix:** Such a count is never certain. See [stated-drops.md](../stated-drops.md#one-rule).
- **Cost:** A lone file without a start time now gives "up to".
- **Test:** `test_a_count_without_a_start_is_never_certain` in `tests/analysis/test_drops.py`.
