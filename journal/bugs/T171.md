# T171: a file that `send --remove-sent` takes while the watcher is stopped holds its day for good

- **Found by** an independent tester of the taps. It follows from the fix of [T161](T161.md).
- **How it showed:** The watcher and the capture were stopped, and the spool was emptied with `send --remove-sent`. Once it was started again, the watcher said that the last file "was removed or overwritten before all of it was sent", and didn't sign the day off, though it had every packet. No packet is lost.
- **Cause:** An open file is always owed, and `send` doesn't touch the watcher's notes. `Owed.lost` in `client/owed.py` can't tell who removed a file.
- **Fix:** Before it removes a file, `send` adds it to a list in the state folder, which that user's watchers of the cluster read at each scan (`client/by_hand.py`).
- **Cost:** Where a watcher has run, `send --remove-sent` syncs that list for each file, and decompresses each compressed one once more. Another user's `send` still leaves the day to `send --done`.
- **Test:** `test_files_that_send_removes_while_the_watcher_is_stopped_hold_nothing`, in `tests/client/test_lost_files.py`.
