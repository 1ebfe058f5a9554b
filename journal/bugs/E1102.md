# E1102: a restore of two histories loses an equal file whose retraction has ended

Status: open.

- **Found by** a tester of the fixes to `retract`.
- **How it showed:** Four of five disks went back. The old catalog retracted a file that, in the lost history, another tap had sent too and removed. After `restore --without 4` the day had 600 of 1,200 packets, and was marked as possibly incomplete.
- **Cause:** The history that has retracted the file stands, since it may have deleted the blobs that the other needs.
- **Fix:** None yet. [B1103](B1103.md) ends only the case in which the file is still counted. While its capture is still on the disks, the restore could offer the other history's receipt again.
- **Test:** `test_nor_one_that_only_the_other_history_knew_of_once_the_retraction_has_ended`, an expected failure in `tests/simulation/test_retractions.py`.
