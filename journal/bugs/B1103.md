# B1103: a restore applied one history's retraction over another's equal file

Status: fixed, with [E1102](E1102.md).

- **Found by** a tester of `retract`, before its release.
- **How it showed:** An old catalog retracted a file which, in the lost history, another tap had sent too and removed. The restore took its only copy.
- **Cause:** The restore didn't look at the notes of equal files, and a word didn't say whether `--equal-too` had been given.
- **Fix:** A word names the equal files that it gives up. For any other, the restore keeps such a file, and the day's status says that the retraction was called off.
- **Test:** `test_a_restore_takes_no_equal_file_that_only_the_other_history_knew_of`, in `tests/simulation/test_retractions.py`.
