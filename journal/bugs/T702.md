# T702: A new spool takes no holds if its tap's subfolder comes later

Status: ended in 0.10.0 by [one ledger for a tap](../tap-ledger.md). Its test passes, in `tests/client/test_changed_watchers.py`. The rest is as it was written for 0.9.0.

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A watcher of `old` was stopped while `old/east/1.pcap` was open, and the file gained 1,000 packets. The next watcher was started on the empty folder `new`, and the recorder then made `new/east`. It signed the day off with 8,639 of 9,639 packets, and readers got no caveat. If `new/east` is there at the start, it holds the day and names the file. Release 0.7.0 has it too. It is a gap in the fix of [J651](J651.md).
- **Promise:** docs/taps.md says that when a tap gets another folder and the old one stays, the watcher holds the days of the old folder's lost or unsent files.
- **Cause:** `may_be_here` in `client/spool/holds.py` compares a debt's taps with those of the folders that are there at the start, and other notes are never read again.
- **Tried and undone:** A watcher walked its folders and read the other notes before each sign-off. [J651](J651.md) says why that failed, and what is left to try.
- **Test:** `test_an_abandoned_file_holds_its_tap_in_a_subfolder_that_is_made_late` in `tests/client/test_joined_notes.py` is expected to fail.
