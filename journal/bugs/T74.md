# T74: A watcher with new notes signs off a day that was deleted with its files

Status: open. Rank 2, wrong answer. It takes a deletion and a restart.

- Found by: an independent tester of the clients and connectors.
- Promise: docs/taps.md says that the watcher signs a deleted day off only once it has sent all its files again. It is a variant of C53.
- How it showed: A watcher sent and removed a file, and the day was deleted. It was started again with one more folder, sent the day's last file, and signed off a day that had 500 of the tap's 1,000 packets. With the same folders it refuses.
- Cause: Only the notes know of earlier lives, and `SentLog.__init__` in `client/sent_log.py` names them by the list of folders. Lost notes are the same case, though that wasn't run. `since` then has only the life of the newest file.
- **Fix:** None yet.
- Test: `tests/finds/taps/t74_new_notes_sign_a_deleted_day_off.py`.
