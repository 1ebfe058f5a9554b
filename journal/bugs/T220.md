# T220: a lost file of dumpcap is missed if it has the last number of the run that the watcher first found

Status: open. Rank 2.

- **Found by** an independent tester of the taps. It is a side effect of the fix of [T200](T200.md): commit 57bde9bf holds the day.
- **How it showed:** The watcher was first started beside a real dumpcap that was past its file 1, as after an upgrade. That run ended with file 4, and dumpcap was started again. rsync brought the new run's files 1 to 3, 5 and 6, since the ring had dropped file 4. The watcher named nothing, and signed the day off with 3,700 of 4,200 packets. It holds the day if it has seen the first run from its file 1. No clock was set back. [Taps](../../docs/taps.md#files-that-go-unsent) promises that a missing number holds its days.
- **Cause:** `_Series._adjoins` in `client/gaps.py` parts two runs only if a stretch between them begins with a number *within* the earlier stretch. The first stretch begins at the file that the watcher first found, so the new run's 1 lies below it. The new file 5 then continues the old file 4. Any gap that ends at that number is missed. By reading, so is one that ends at the last number of any other stretch that lacks its file 1.
- **Fix:** None yet. Drop the lower bound, so that any stretch between the two that begins at `last.number` or below parts them.
- **Test:** `tests/finds/taps/t220_gap_ends_at_an_earlier_runs_number.py`.
