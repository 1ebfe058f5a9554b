# V15: An open page keeps a folder's old figures as current if it is built again with as many packets

Status: open. Rank 2, wrong answer.

- Found by: an independent tester of the readers' fixes.
- Promise: The console never shows a replaced or deleted version as current. This is what is left of V3.
- How it shows: A folder is removed and built again between two of the page's looks, from captures with as many packets and other addresses, as after their anonymisation. The page keeps the old figures under `version 1`, with no notice. With one packet more, it is drawn again.
- Cause: `console/days.py`, `days`, knows a folder's day only by its version and its number of packets.
- Suggested fix: Put the manifest's time of creation in a folder's `life`.
- Script: `tests/finds/readers/v15_rebuilt_folder_stays_current.py`.
