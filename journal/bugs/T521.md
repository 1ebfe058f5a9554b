# T521: A running watcher forgets the hold of a subfolder that another replaces

- **Found by** an independent tester of the fixes to the watchers and the analysts' answers.
- **How it showed:** A watcher of `spool/` owes a file of `spool/pcaps/`, which was lost in an outage or refused. While it runs, that subfolder is removed, and the tap goes on in a new `spool/east/`. The watcher signs east's day off, which lacks 3,000 packets and has no caveat for them. If it is stopped during the change, it holds the day. Release 0.7.0 has it too.
- **Promise:** docs/taps.md says that if a folder with an unsent file is moved to another disk, or is gone, a watcher that shares a folder with the old one holds those days. This is a variant of [T501](T501.md).
- **Cause:** Only `as_own` in `client/spool/holds.py` makes a vanished folder's debt hold every tap, and it runs only at a start. `Owed.look` in `unsent_files.py` follows a folder only by its identity.
- **Suggested fix:** Let `look` apply the same rule when a debt's folder is nowhere to be found.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t521_a_replaced_subfolder_loses_its_hold_until_a_restart.py`.
