# W1103: A disk that is full for a moment costs a file server's live file

- **Found by** an independent tester.
- **How it showed:** 600 of 5,600 packets counted.
- **Cause:** The fix of [U1001](U1001.md) removed a closed file with no sign that its writer had finished.
- **Fix:** It needs a later empty file, or a disk that has long been full: see [full-spool.md](../full-spool.md).
- **Test:** `test_a_file_with_no_later_one_outlasts_a_disk_that_is_full_for_a_while` in `tests/client/test_full_spool.py`.
