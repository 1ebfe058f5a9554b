# Z1104: A short file with a filler is read against each later long one

- **Found by** a tester of the guard's [pages](../guard-pages.md). Release 0.10.0 has it too.
- **How it showed:** 60 files of 30 packets and 60 of 20,000, all with one filler, took 22 s against 3.5.
- **Cause:** The fix of [L1005](L1005.md) needs one index in both samples. A long file's marks are seldom among its first 30 packets.
- **Fix:** A longer copy has the short file's first second in each of its hours. Any of their days can show that it doesn't.
- **Test:** `test_a_short_file_is_not_compared_with_the_later_long_ones_that_have_its_filler` in `tests/client/test_stray_times.py`.
