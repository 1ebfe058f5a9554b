# T223: a file that `rsync --append` has holed holds its day for good, if the packets' clock is ahead

Status: open. Rank 3.

- **Found by** an independent tester of the taps. It is a side effect of the fix of [T202](T202.md): commit 57bde9bf signs the day off.
- **How it showed:** A file's packets were dated 37 s ahead of its own time, as a card that keeps TAI dates them, and it was 20 s old. `--remove-sent` removed its early copy during a real `rsync -a --append`, which made it again with a hole. The next rsync brought it whole, the watcher removed the holed file, and every packet was acknowledged. The watcher then said that the file "was removed or overwritten before all of it was sent", and didn't sign the day off. It signs off if the clocks agree. No packet is lost.
- **Cause:** The holed file gets a debt, and `_corrects` in `client/owed.py` takes only a copy whose first packet is no later than the holed file's last change. `_remove_holed_copies` has compared their bytes, but settles nothing. By reading, a whole copy with no packets fails in the same way, with any clock.
- **Fix:** None yet. Drop the debt when the watcher itself removes a holed copy, since it has then shown that all its bytes were sent.
- **Test:** `tests/finds/taps/t223_holed_file_with_a_clock_ahead.py`.
