# C1004: `build` reads a long file again for each short file of its time

- **Found by** a tester of release 0.10.0.
- **How it showed:** One file of 2 million packets and 288 of 500 took 39 s, against 2 s with `--separate`.
- **Cause:** The long file's sample can't speak for a short one's marks, so each had a scout sought. A folder reads a file from its start, and judges one file at a time.
- **Fix:** A reading also seeks the lowest marks of all the files that wait to be judged, which are up to 1,024 (`work/scouts.py`).
- **Test:** `test_a_build_reads_a_long_file_once_for_all_the_short_ones_that_wait` in `tests/client/test_whole_files.py`.
