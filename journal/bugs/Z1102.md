# Z1102: An early copy that arrives late hides a deleted day

- **Found by** a tester of the guard's [pages](../guard-pages.md). No release has it.
- **How it showed:** After a file's second day was deleted, a slice over midnight counted again in the first.
- **Cause:** To spare putting a file together, the guard asked its latest receipt which days it has. That was a short copy.
- **Fix:** It asks the one that reaches furthest.
- **Test:** `test_an_early_copy_that_comes_last_hides_no_day_that_its_file_has_lost` in `tests/client/test_whole_files.py`.
