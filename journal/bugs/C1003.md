# C1003: A day-long file of an unlisted tap deposes each coordinator

- **Found by** a tester of release 0.10.0.
- **How it showed:** Beside 19,200 files, one of 3 MB had no acknowledgement after 40 s and ten takeovers. With a yield after each file it took 18 s, in which other uploads waited.
- **Cause:** Its 64 marks can't clear files that are so much smaller, so nearly each got a test with its whole segment, in one answer of 24 MB and more.
- **Fix:** An offer gets one [page](../guard-pages.md). A suspect is only a key and a mark, and a file's segments are sent once the upload has shown its mark.
- **Test:** `test_ten_times_as_many_receipts_cost_an_offer_no_more` in `tests/plan/test_guard_pages.py`, with a long file, and `test_another_upload_waits_for_one_page_at_most`.
