# X1101: a rebuild let a restore take an equal file again

Status: fixed.

- **Found by** a tester, before the release.
- **How it showed:** As [E1103](E1103.md), with a `rebuild` before the restore.
- **Cause:** The first fix knew a call-off by a text that a rebuild clears.
- **Fix:** A word names the equal files that the operator gave up with it, and covers no others. That replaces the guess from the day's `called_off`.
- **Test:** `test_nothing_takes_an_equal_file_that_came_after_a_retraction_was_called_off`, in `tests/simulation/test_retractions.py`.
