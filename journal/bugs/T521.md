# T521: A running watcher forgets the hold of a subfolder that another replaces

- **Found by** an independent tester of the fixes to the watchers and the analysts' answers.
- **How it showed:** A watcher of `spool/` owes a file of `spool/pcaps/`, which was lost in an outage or refused. While it runs, that subfolder is removed, and the tap goes on in a new `spool/east/`. The watcher signs east's day off, which lacks 3,000 packets and has no caveat for them. If it is stopped during the change, it holds the day. Release 0.7.0 has it too.
- **Promise:** docs/taps.md says that if a folder with an unsent file is moved to another disk, or is gone, a watcher that shares a folder with the old one holds those days. This is a variant of [T501](T501.md).
- **Cause:** Only `as_own` in `client/spool/holds.py` makes a vanished folder's debt hold every tap, and it runs only at a start. `Owed.look` in `unsent_files.py` follows a folder only by its identity.
- **Fix:** `Owed.look` makes a debt hold every tap once its folder is nowhere to be found and no file has its tap.
- **Cost:** As after a restart, the watcher's other taps are held for those days, until the file is back or `send --done` settles it.
- **Test:** `test_a_subfolder_that_is_replaced_under_a_running_watcher_keeps_its_hold` in `tests/client/test_joined_notes.py`.
