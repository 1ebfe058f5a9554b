# E1103: a restore carried out a retraction that had been called off

Status: fixed.

- **Found by** a tester of the fixes to `retract`.
- **How it showed:** `retract --equal-too` was called off. Another tap then sent the same file and removed it. A plain restore retracted the only copy.
- **Cause:** The word still stood, and its `--equal-too` was taken to cover files that came later.
- **Fix:** A word covers only the equal files that it names ([X1101](X1101.md)), so the day stays as it was. A retraction under way is also called off if the restore finds that a file rests on it.
- **Test:** `test_nothing_takes_an_equal_file_that_came_after_a_retraction_was_called_off`, in `tests/simulation/test_retractions.py`.
