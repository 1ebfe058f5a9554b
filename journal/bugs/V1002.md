# V1002: A long file with strays deposes each coordinator

- **Found by** a reviewer of release 0.10.0.
- **How it showed:** Beside 2,304 files, a day-long file with 300 stray days took 11 to 13 s in one step. With a yield after each file it deposed nobody, but wasn't acknowledged in 60 s.
- **Cause:** The upload's own hours and days were worked out again for each counted file, and each of its 300 days was searched for that file.
- **Fix:** The upload's side is worked out once, and a file is looked for only in the days that its receipts name. See [guard-pages](../guard-pages.md).
- **Test:** `test_ten_times_as_many_receipts_cost_an_offer_no_more` in `tests/plan/test_guard_pages.py`, with strays.
