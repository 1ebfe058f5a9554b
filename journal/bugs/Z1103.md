# Z1103: A large file waits while other taps send small files of its time

- **Found by** a tester of the guard's [pages](../guard-pages.md). Release 0.10.0 has it too.
- **How it showed:** Unlisted taps sent 14 small files a second within the hour of a file of 6 million packets. It had no acknowledgement after 45 s, and got one 4 s after they stopped.
- **Cause:** Its sample can't show that it lacks so small a file. So each needs a reading, and more arrive during that. An acknowledgement needs an offer that finds none.
- **Still open.** To hold the small files back would hold up other taps, and to pass over them could count a merge. A sample that clears them would have some 200,000 marks. Listing the taps avoids it, and nothing is lost.
- **Test:** `test_a_large_file_is_counted_while_small_ones_of_its_time_keep_coming` in `tests/plan/test_guard_pages.py` is expected to fail.
