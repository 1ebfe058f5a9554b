# F10: a test's watcher ran other code than the test

- **Found by** a developer, whose run of `test_every_removed_files_packets_are_in_the_version_that_the_sign_off_publishes` in `tests/client/test_tap_faults.py` waited in vain for a spool to hold only one entry.
- **Cause:** The tests ran on a frozen copy of the sources, through `PYTHONPATH`. This one replaced that variable for its watcher, which therefore ran the working tree. That had just gained the hidden folder of claims, which the frozen test counted as a second file. This is inferred from the times of the edit and the failure, since the spool had been removed.
- **Wrong guesses:** equal times of two files, the damaged ledger, and a sign of an NFS server. None showed in 216 kills of the watcher, of which 120 had random pauses between the steps.
- **Fix:** The test adds to `PYTHONPATH`.
