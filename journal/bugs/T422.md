# T422: After an upgrade, a watcher takes another tap's debts if 0.7.0 was given a relative path

- **Found by** an independent tester of the fixes to `send` and the watchers.
- **How it showed:** Two watchers of 0.7.0 ran as one user, each as `send --watch .` in its own folder. West had an open file at the upgrade, and sent all of it afterwards. East then refused to sign its day off, "since west.pcap was removed or overwritten". So the day waits, and is published with a false caveat unless somebody runs `send --done`. It came with the fix of [T305](T305.md).
- **Promise:** docs/taps.md says that notes outlast an upgrade, and that a day is signed off once nothing in the tap's folders holds it.
- **Cause:** Release 0.7.0 stored a debt's path as it was typed. `NotesFile.has` completed it with the working folder of whichever watcher reads it, and `_as_own` in `client/spool/holds.py` gave the debt to that watcher's tap.
- **Fix:** A relative path names no folder. Its debt is taken from notes that share a folder with this watcher, or if its tap is one of this watcher's. Since [T501](T501.md), the notes that it came from take it back at their next start, and the other watcher then gives it up at its own.
- **Cost:** Two watchers of 0.7.0 that had one tap and relative paths can hold each other's day once, at the upgrade, until the one that started first is started again. Their notes can't show that the file was elsewhere, and dropping the hold could sign a short day off.
- **Test:** `test_a_hold_with_a_relative_path_stays_with_its_own_tap_after_an_upgrade` and `test_a_file_that_is_back_holds_no_other_watcher_of_its_tap` in `tests/client/test_joined_notes.py`.
