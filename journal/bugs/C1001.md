# C1001: A followed file falls into parts

- **Found by** a tester of release 0.10.0.
- **How it showed:** Seconds after a file had been followed over midnight, the next writer's overlapping file was refused as a merge, and slices counted again or got false advice.
- **Cause:** A file's appends were joined only while its head was in the compactor's list of work.
- **Fix:** `plan/files.py` joins receipts by their `start`, which the ledger indexes for good.
- **Test:** `test_a_followed_file_stays_one_once_nothing_is_left_to_compact`, and the seeded test, in `tests/client/test_whole_files.py`.
