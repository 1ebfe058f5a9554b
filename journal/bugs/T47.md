# T47: While one of a watcher's folders is missing, it sends nothing from the others

Status: open. Rank 2, hang.

- Found by: an independent tester of the fixes to taps and captures.
- Promise: SEND-16. A folder that can't be read is reported, and the rest is sent.
- How it shows: `send --watch east west` runs, and west is removed, as when its disk goes away. The watcher says "no such file or folder; will keep trying" every 5 s, and sends none of east's files or appends for as long as that lasts. A tcpdump that reuses names overwrites them meanwhile.
- Cause: `Watcher._scan` gives all its folders to one `find_captures`, which raises `NotFound` for a named path that is missing. That ends the whole step.
- Suggested fix: Scan each folder by itself. Make a missing one an `Unfinished`, which is reported once and holds the sign-offs.
- Script: `tests/finds/taps/t47_one_missing_folder_stops_the_others.py`.
