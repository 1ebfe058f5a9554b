# R46: `stats --window` shuffles a live file whose clock went to another day and back

Status: open. Rank 2, wrong answer.

- Found by: an independent tester of the readers' fixes.
- Promise: Packets go by their place in the file.
- How it shows: A watcher sends an open file. One append has only packets of another day, as when the tap's clock is wrong for some seconds. The windows of the first day then take the parts before and after it in an arbitrary order, with no note, even once the file is closed and the day published. The same file, sent whole or as it grew, is read in order.
- Cause: `analysis/kept/order.py`, `files_of`, joins an append only to the receipt that it directly follows. That one isn't in this day's list, so a new file begins. In `in_order` the parts have the same first time and name, and their hashes decide. It is new with R5's fix, before which appends were joined by their first packet.
- Suggested fix: Follow `Parent.days`, which has the identity of the file's last segment in each day. Break remaining ties by `first`.
- Script: `tests/finds/readers/r46_appends_are_shuffled.py`.
