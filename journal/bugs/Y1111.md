# Y1111: a node on an overlay waited after every boot

- **Found by:** a tester of the fix for K1004, before its release.
- **How it showed:** On overlayfs with its layers on two file systems, a node took its own folder for a copy after each mount.
- **Cause:** Such an overlay numbers its folders anew, and the inode was part of a folder's place.
- **Fix:** The time of birth alone names it. Two folders that were made in the same tick of the clock are then twins, as in [Y1110](Y1110.md).
- **Test:** `tests/placement/test_tenure.py::test_the_inode_counts_only_where_there_is_no_time_of_birth`.
