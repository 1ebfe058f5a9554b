# V1003: A merge of a day's files freezes its node

- **Found by** a reviewer of release 0.10.0.
- **How it showed:** A merge of 4,608 files stopped its node's loop for 8 to 10 s at each try, and never got a verdict.
- **Cause:** `Counter(...) <= found` walks both counters, and was asked for each file.
- **Fix:** Each suspect's own marks are looked up, and the loop turns in between. Each piece is asked only for the marks of its time, and the files are then sent for one at a time.
- **Test:** `test_ten_times_as_many_receipts_cost_an_offer_no_more` in `tests/plan/test_guard_pages.py`, with a merge. It counts the node's work too.
