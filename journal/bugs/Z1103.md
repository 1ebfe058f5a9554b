# Z1103: A large file waits while other taps send small files of its time

- **Found by** a tester of the guard's [pages](../guard-pages.md). Release 0.10.0 has it too.
- **How it showed:** Unlisted taps sent 14 small files a second within the hour of a file of 6 million packets. It had no acknowledgement after 45 s, and got one 4 s after they stopped.
- **Cause:** Its sample can't show that it lacks so small a file. So each needs a reading, and more arrive during that. An acknowledgement needs an offer that finds none.
- **Fix:** Once new suspects have come during a reading, the node reads the upload's lowest 262,144 ranks, and each further offer brings them. The coordinator then clears nearly every small file by itself. To hold the small files back would have held up other taps.
- **Measured:** On three real nodes and a busy machine, beside 25 small files a second, a zstd file of 6 million packets took 7.2 s. Before, it was acknowledged only when they stopped after 45 s. Each is one run.
- **What is left:** The ranks clear a file of n packets with a chance of 1 − exp(−262,144 n / N), for an upload of N. That is 99% for 110 packets beside 6 million, and 38% beside 60 million, which can therefore still wait (projected).
- **Tests:** `test_a_large_file_is_counted_while_small_ones_of_its_time_keep_coming` in `tests/plan/test_guard_pages.py`, and the last there, in which one of the small files is a slice.
