# T125: a file that 0.4.0 built twice as it grew can't be read back if it was compressed before the migration

- **Found by** an independent tester of the taps. It is a variant of [T99](T99.md).
- **How it showed:** Release 0.4.0 built a file at 2,000 packets and again at 3,000. It was then gzipped or renamed, and `build` was run twice. The matrix is right, but `packets` gives 1,000 of 3,000, with "no longer where `build` read it". All is well if the file has grown since, or is gzipped after the migration.
- **Cause:** The new file is equal to the longer receipt, so `judge` in `plan/admission.py` compares it with no other of format 1. `_adopt_beginnings` in `work/folder_intake.py` goes by `Ledger.shared_with`, which then lacks the shorter reading.
- **Fix:** `_adopt_beginnings` also tries the shorter receipts of format 1 that begin as the equal one does, and takes those whose digests agree with the file.
- **Cost:** None.
- **Test:** `test_a_folder_finds_both_readings_of_a_grown_file_that_was_moved_before_it_was_opened`, in `tests/releases/test_migration.py`.
