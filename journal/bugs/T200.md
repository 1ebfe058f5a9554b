# T200: a gap among dumpcap's numbers is missed if the files of its next run are copied in first

- **Found by** an independent tester of the taps. It is a variant of [T173](T173.md), and by reading no side effect of its fix.
- **How it showed:** rsync mirrored the ring of a real dumpcap, and had brought file 1. The link went down, the ring dropped files 2 and 3, and dumpcap was started again. The next `rsync -a` went by name, so over a slow link the new run's files 1 and 2 came before the old run's 4 to 6. The watcher named nothing, and signed the day off with 3,000 of 5,000 packets. It holds the day if the old run's files come first. [Taps](../../docs/taps.md#files-that-go-unsent) promises that a missing number holds its days.
- **Cause:** `_Series` in `client/gaps.py` remembers only the last file of the newest run. The new file 1 replaces it, and `with_file` then ignores every file that doesn't follow that one.
- **Fix:** The notes keep every stretch of files whose numbers and times rise without a break, and the gaps are worked out from those when a day is to be signed off (`client/gaps.py`). So a late file is judged against its own run.
  The latest 200 files are kept apart. Joining each at once let a file of the next run continue an earlier one if it came before its own file 1, and that could not be undone.
- **Cost:** A small entry in the notes for each of those files, and one for each start of dumpcap and each gap, which stays. The watcher now names the last number of a gap, and not the first.
- **Test:** `test_a_gap_is_found_though_the_next_runs_files_come_first` and `test_whole_runs_have_no_gap_in_any_order_and_one_that_lacks_a_file_has`, in `tests/client/test_lost_files.py`. The tester's script, with the real dumpcap and rsync, passes.

[Packets' times](../writers-by-time.md) have since replaced this rule and its tests. `tests/client/test_unseen_files.py` tests that readers are told of lost files.
