# P14: a file that was no capture passed for a cut ERF file

- **Found by** an independent tester of captures and their compression.
- **How it showed:** An index beside a capture published 2099-06-13.
- **Cause:** Two headers with a possible type and length were enough, which 5% of random bytes have.
- **Fix:** One of the first records must hold a known kind of frame, or two must be within an hour. Of 235,680 files of a Linux system, none passes, where the test of a first header alone passes 969.
  The other way round, an ERF file's first time can spell a compression's magic. It is read as ERF if its first two records pass that test, and it doesn't decompress. The watcher sends such a file once it is closed.
- **Cost:** None.
- **Test:** `test_random_bytes_are_no_erf` in `tests/capture/test_doubts.py`, and `test_an_erf_file_may_begin_with_the_magic_of_a_compression` in `tests/capture/test_chance.py`.
