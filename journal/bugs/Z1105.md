# Z1105: A near merge is read once for each counted file

- **Found by** a tester of the guard's [pages](../guard-pages.md). Release 0.10.0 has it too.
- **How it showed:** A long file that lacks one packet of each of 300 files took 39 s against 1.3. Beside 3,000 it had no answer after 100 s.
- **Cause:** It has each file's mark, so each is sent for and proved by itself, with a reading of the upload's pieces of that time.
- **Fix:** The first file is still proved by itself, which ends a true merge. The rest are sent for a page at a time, and those that fit in memory together share one reading of the upload.
- **Measured:** Beside 300 files of 2,000 packets, on three real nodes and a busy machine, it took 3.8 s for 15.1, in one run each.
- **Tests:** `test_a_file_that_lacks_one_record_of_each_of_many_is_read_only_a_few_times` in `tests/plan/test_guard_pages.py`, and the next, in which it has all of one.
