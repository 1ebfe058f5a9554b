# L1001: A quiet file that spans a day holds up every upload

- **Found by** a tester of release 0.10.0.
- **How it showed:** A file of 5 kB beside 23,034 others caused six to nine takeovers. With a yield after each file, another tap's upload still waited 6 s.
- **Cause:** Busy files' samples can't clear a quiet one. Before it asked for one record to be sought, the guard put together every file of the upload's hours, under the lock of all offers.
- **Fix:** A scout needs only the receipts of its own second. The other holders are gathered, in [pages](../guard-pages.md), only if it is found.
- **Test:** `test_ten_times_as_many_receipts_cost_an_offer_no_more` in `tests/plan/test_guard_pages.py`, with a quiet file and a filter.
