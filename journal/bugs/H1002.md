# H1002: a day that was healed by sending its file again couldn't be drilled or verified

Status: fixed.

- **Found by** the recorded check of an independent tester, on 0.10.0.
- **How it showed:** Every copy of a followed file's appends was lost, and the tap sent the file again. `health` was then clean, but `drill`, `packets` and `verify --deep` failed.
- **Cause:** Those readers asked only for each receipt's own capture, though the longer file had its packets.
- **Fix:** A file that is sent again stands in for its lost appends for them too. The tester's script is now right.
- **Test:** `test_a_file_that_is_sent_again_stands_in_for_its_lost_append` in `tests/client/test_lost_copies.py`.
