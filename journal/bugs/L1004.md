# L1004: A filler makes each upload cost as much as all files before it

- **Found by** a tester of release 0.10.0.
- **How it showed:** Each file began with the same record of time 0. Five days of 720 files took 6, 11, 14, 18 and 24 s to send.
- **Cause:** All those files have one first packet, and `Ledger.relatives` went through that whole family, in their own day and in 1970-01-01.
- **Fix:** The ledger indexes receipts by their `start` too. Files that are too short for one are indexed by their last packet's time, which a longer copy must have too.
- **Still open:** The ledger of 1970-01-01 still gains a receipt from each such file, and stays in the coordinator's memory until that day is deleted.
- **Test:** `test_an_upload_costs_no_more_for_each_earlier_file_with_its_filler` in `tests/client/test_stray_times.py`.
