# C1002: A source's short receipt hides a copy under another tap's name

- **Found by** a tester of release 0.10.0.
- **How it showed:** `build` read a file at 9,950 packets and again at 10,000. A slice in another folder then counted again, untold.
- **Cause:** The 100 packets that make two taps' files comparable were asked of what a receipt adds.
- **Fix:** They are asked of the file, as long as it has become.
- **Test:** `test_a_files_short_part_is_compared_with_another_taps_copy` in `tests/client/test_whole_files.py`.
