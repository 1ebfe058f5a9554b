# T73: After a deletion, the watcher refuses the sign-off though all of the day's files were spooled again

Status: open. Rank 4.

- Found by: an independent tester of the clients and connectors.
- Promise: docs/taps.md says that the watcher signs a deleted day off once it has sent all its files again. It came with the fix of C53.
- How it showed: A day's last file runs on past midnight, and was first sent whole. The day was deleted, and the file came back by a slow copy, which the watcher followed. The day had all its packets again, but the watcher said "spool them all again", and never signed off. `send --done` still works.
- Cause: `SentLog.note_days` in `client/sent_log.py` moves a file to a day's new life only if an acknowledgement with that day has as many packets as before. It had 2,000 for the whole file. The last append with packets of that day ends at 1,200, and later ones name only the next day.
- **Fix:** None yet.
- Test: `tests/finds/taps/t73_respooled_midnight_file_is_never_enough.py`.
