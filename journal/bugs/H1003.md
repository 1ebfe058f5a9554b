# H1003: The short end of a copy counts under another tap's name

- **Found by** a tester's recorded check of release 0.10.0.
- **How it showed:** A slice was sent at 90 packets and again at 150. The last 60 counted again, untold.
- **Cause:** The upload's side of [C1002](C1002.md): the 100 packets were asked of what it adds.
- **Fix:** They are asked of its length.
- **Test:** `test_a_copys_short_end_is_compared_with_another_taps_file` in `tests/client/test_whole_files.py`.
