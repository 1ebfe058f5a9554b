# T4: `--remove-sent` deleted an open file on FUSE

- Found by: an independent tester of the taps and `build`.
- How it showed: The day had 1,000 of 5,000 packets.
- Cause: A lease was trusted on any file system but a few, and one on FUSE knows nothing of writers beneath it.
- Fix: Leases are trusted only on a list of local file systems. Elsewhere the file's size is fetched afresh, since the rerun showed that FUSE's cache hid its last packets from `send`.
- Cost: On FUSE and unlisted file systems, nothing is removed and open files aren't followed.
- Test: `test_nothing_is_removed_where_a_lease_may_not_know_of_the_writer`, in `tests/client/test_removal.py`.
