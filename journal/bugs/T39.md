# T39: After a moment in which an open file couldn't be read, the watcher takes it for closed and signs its day off

Status: open. Rank 2, wrong answer.

- Found by: an independent tester of the clients and connectors.
- Promise: SEND-18. The day is published as complete.
- How it shows: A quiet writer's file is open, with 1,000 of yesterday's packets and 10 more in its buffer. The tap has another file of today. The first is unreadable for two seconds. A minute later the watcher signs yesterday off, with the file still open and the 10 packets unsent.
- Cause: `_is_closed` in `client/watch.py` returns True for any `OSError`, and `_scan` keeps that until the file's size or time changes.
- Suggested fix: Take an error for "not known to be closed", and ask again at the next scan.
- Script: `tests/finds/taps/t39_passing_error_closes_an_open_file.py`.
