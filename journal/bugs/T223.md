# T223: a file that `rsync --append` has holed holds its day for good, if the packets' clock is ahead

- **Found by** an independent tester of the taps. It is a side effect of the fix of [T202](T202.md): commit 57bde9bf signs the day off.
- **How it showed:** A file's packets were dated 37 s ahead of its own time, as a card that keeps TAI dates them, and it was 20 s old. `--remove-sent` removed its early copy during a real `rsync -a --append`, which made it again with a hole. The next rsync brought it whole, the watcher removed the holed file, and every packet was acknowledged. The watcher then said that the file "was removed or overwritten before all of it was sent", and didn't sign the day off. It signs off if the clocks agree. No packet is lost.
- **Cause:** The holed file gets a debt, and `_corrects` in `client/owed.py` takes only a copy whose first packet is no later than the holed file's last change. `_remove_holed_copies` has compared their bytes, but settles nothing. By reading, a whole copy with no packets fails in the same way, with any clock.
- **Fix:** `_remove_holed_copies` tells its caller of each holed file whose bytes it has found in the sent one, and the watcher drops that file's debt. `send --remove-sent` passes it on to the watcher, like any file that it removes.
- **Cost:** None.
- **Test:** `test_a_holed_file_holds_nothing_once_its_whole_copy_is_sent_whatever_its_time`, in `tests/client/test_lost_files.py`. The tester's script, with the real rsync, passes.
