# T422: After an upgrade, a watcher takes another tap's debts if 0.7.0 was given a relative path

- **Found by** an independent tester of the fixes to `send` and the watchers.
- **How it showed:** Two watchers of 0.7.0 ran as one user, each as `send --watch .` in its own folder. West had an open file at the upgrade, and sent all of it afterwards. East then refused to sign its day off, "since west.pcap was removed or overwritten". So the day waits, and is published with a false caveat unless somebody runs `send --done`. It came with the fix of [T305](T305.md).
- **Promise:** docs/taps.md says that notes outlast an upgrade, and that a day is signed off once nothing in the tap's folders holds it.
- **Cause:** Release 0.7.0 stored a debt's path as it was typed. `NotesFile.has` completes it with the working folder of whichever watcher reads it, and `_as_own` in `client/spool/holds.py` gives the debt to that watcher's tap.
- **Suggested fix:** Take a debt with a relative path only from notes that share a folder with this watcher.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t422_an_upgrade_gives_a_debt_to_another_tap.py`.
