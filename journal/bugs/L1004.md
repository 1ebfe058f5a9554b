# L1004: A filler makes each upload cost as much as all files before it

- **Found by** a tester of release 0.10.0.
- **How it showed:** Each file began with the same record of time 0. Five days of 720 files took 6, 11, 14, 18 and 24 s to send.
- **Cause:** All those files have one first packet, and `Ledger.relatives` went through that whole family, in their own day and in 1970-01-01.
- **Fix:** The ledger indexes receipts by their `start` too. Files that are too short for one are indexed by their last packet's time, which a longer copy must have too.
- **Also fixed:** Runs of appends were sought among all receipts with one first packet, so two open files with one filler broke each other's, and neither was compacted. They are now sought by the first 100. `test_two_open_files_with_one_filler_are_both_compacted_and_still_told_apart` in `tests/client/test_compaction.py` shows that.
- **Still open:** The ledger of 1970-01-01 still gains a receipt from each such file, and stays in the coordinator's memory until that day is deleted.
- **Test:** `test_an_upload_costs_no_more_for_each_earlier_file_with_its_filler` in `tests/client/test_stray_times.py`.
