# J14: a round never ended if a long file lacked its carries and an early piece

- **Found by** a review of the project's own records.
- **How it showed:** `publish` named no file, and the day was still unpublished 600 s after the file had been sent again.
- **Cause:** Three nodes are asked to make a lost carry again, and each asks three for the one before, so the tries tripled with each piece.
- **Fix:** A node remembers for 3 s that a carry couldn't be made. The round then fails at once, names the file, and its next try uses the re-send.
- **Cost:** A carry that failed for a passing reason is tried 3 s later.
- **Test:** `test_a_file_that_lacks_its_carries_and_its_first_piece_is_named_after_few_tries`, in `tests/placement/test_long_files.py`.
