# T73: After a deletion, the watcher refuses the sign-off though all of the day's files were spooled again

- Found by: an independent tester of the clients and connectors.
- Promise: docs/taps.md says that the watcher signs a deleted day off once it has sent all its files again. It came with the fix of C53.
- How it showed: A day's last file runs on past midnight, and was first sent whole. The day was deleted, and the file came back by a slow copy, which the watcher followed. The day had all its packets again, but the watcher said "spool them all again", and never signed off. `send --done` still works.
- Cause: `SentLog.note_days` in `client/sent_log.py` moves a file to a day's new life only if an acknowledgement with that day has as many packets as before. It had 2,000 for the whole file. The last append with packets of that day ends at 1,200, and later ones name only the next day.
- Fix: The cluster takes an append only if the file's earlier days hold all that came before. So the watcher notes each append for all of the file's days.
- Cost: None.
- Test: `test_a_file_that_crosses_midnight_may_come_back_in_appends_after_a_deletion`, in `tests/client/test_sign_off.py`.
