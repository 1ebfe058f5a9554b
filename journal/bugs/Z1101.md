# Z1101: A copy passes for a refill

- **Found by** a tester of the guard's [pages](../guard-pages.md). No release has it.
- **How it showed:** A file was followed over midnight, and its first day was deleted. A copy that began as it does then counted again in the second day.
- **Cause:** A new clause let a followed file fill a deleted day again, though another had all its packets there. It excused any upload that had the file's beginning.
- **Fix:** It holds only if the upload adds to no other day.
- **Test:** `test_a_copy_is_no_refill_for_beginning_as_a_file_does_that_has_lost_a_day` in `tests/client/test_whole_files.py`.
