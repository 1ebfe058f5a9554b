# X1105: `--equal-too` of one file took another's equal

Status: fixed.

- **Found by** a tester, before the release.
- **How it showed:** A retraction had been called off, and an equal file came. Retracting an unrelated file with `--equal-too` took both.
- **Cause:** The option covered every word that stood.
- **Fix:** A word names the equal files that the operator gave up with it, and covers no others. That replaces the guess from the day's `called_off`.
- **Test:** `test_nothing_takes_an_equal_file_that_came_after_a_retraction_was_called_off`, in `tests/simulation/test_retractions.py`.
