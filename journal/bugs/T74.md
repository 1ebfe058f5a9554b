# T74: A watcher with new notes signs off a day that was deleted with its files

Status: open in part. New notes that saw a day before its deletion sign it off without the files that the old ones knew. One case of `test_a_deleted_day_waits_for_a_file_that_was_sent_before_the_watchers_restart` is expected to fail.

- Found by: an independent tester of the clients and connectors.
- Promise: docs/taps.md says that the watcher signs a deleted day off only once it has sent all its files again. It is a variant of C53.
- How it showed: A watcher sent and removed a file, and the day was deleted. It was started again with one more folder, sent the day's last file, and signed off a day that had 500 of the tap's 1,000 packets. With the same folders it refuses.
- Cause: Only the notes know of earlier lives, and `SentLog.__init__` in `client/sent_log.py` names them by the list of folders. Lost notes are the same case, though that wasn't run. `since` then has only the life of the newest file.
- Fix: Notes vouch only for a day that they have known since its first life. If a day's first acknowledgement names a later one, the watcher doesn't sign it off, and says how to.
- Not covered: New notes that saw a day before its deletion know only their own files, and sign it off once those are back. To know the rest, a deleted day would have to keep a list of its files.
- Cost: A day that was deleted before this watcher sent any of it needs `send --done`, even if the tap lost nothing.
- Test: `test_new_notes_do_not_vouch_for_a_day_that_was_deleted_before_they_knew_it`, in `tests/client/test_sign_off.py`.
