# T37: A link to a tap's folder takes that tap's packets and its sign-off

Status: open. Rank 2, wrong answer.

- Found by: an independent tester of the clients and connectors.
- Promise: CAP-11 (whatever is skipped is named, with a reason), SEND-8 and READ-15.
- How it shows: A spool has the folders `east` and `west`, and a link `latest` to `west`. `send spool --done DAY` exits 0, credits west's packets to a tap `latest` and signs that off. West has no packets and no sign-off, and nothing says that its folder was passed over. A link whose name sorts later does no harm. The cells are right.
- Cause: `_walk` in `capture/files.py` enters a folder under the first name that leads to it, and returns silently from the others. Only for files does `find_captures` prefer the real name to a link.
- Suggested fix: Walk real folders before links, and name a link to a folder that is read anyway as skipped.
- Script: `tests/finds/taps/t37_linked_folder_takes_a_taps_name.py`.
