# T171: a file that `send --remove-sent` takes while the watcher is stopped holds its day for good

- **Found by** an independent tester of the taps. It follows from the fix of [T161](T161.md).
- **How it showed:** The watcher and the capture were stopped, and the spool was emptied with `send --remove-sent`. Once it was started again, the watcher said that the last file "was removed or overwritten before all of it was sent", and didn't sign the day off, though it had every packet. No packet is lost.
- **Cause:** An open file is always owed, and `send` doesn't touch the watcher's notes. `Owed.lost` in `client/owed.py` can't tell who removed a file.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t171_spool_emptied_by_hand.py`.
