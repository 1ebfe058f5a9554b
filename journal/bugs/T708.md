# T708: A tap that goes back to an earlier folder signs off without the other's unsent file

Status: ended in 0.10.0 by [one ledger for a tap](../tap-ledger.md). Its test passes, in `tests/client/test_changed_watchers.py`. The rest is as it was written for 0.9.0.

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A tap was moved to a spare folder, whose watcher was stopped while `1.pcap` was open. The file gained 1,000 packets, and the tap went back to its usual folder. That watcher signed the day off with 8,639 of 9,639 packets, and readers got no caveat. A folder that no watcher has had holds the day and names the file. Release 0.7.0 has it too. [J651](J651.md) chose this rule, but neither the manual nor the known issues tell of it.
- **Promise:** docs/taps.md says that when a tap gets another folder and the old one stays, the watcher holds the days of the old folder's lost or unsent files, if the old watcher has stopped.
- **Cause:** A watcher that has run before takes a stopped one's debt only if the file is missing: see `may_be_here` in `client/spool/holds.py`.
- **Tried and undone:** Before each sign-off, a watcher took the debts of its tap's stopped watchers. [J651](J651.md) says why that failed, and what is left to try.
- **Test:** `test_a_tap_that_goes_back_to_its_earlier_folder_is_held_by_the_others_unsent_file` in `tests/client/test_joined_notes.py` is expected to fail.
