# T240: with a folder for each day, the watcher's notes grow by 200 files a day, and it stalls before each sign-off

- **Found by** an independent tester of the taps, as a lead. It is a side effect of the fix of [T200](T200.md).
- **How it showed:** With a year of daily folders of dumpcap's files, `Gaps.lost` took 2.4 s a call, where 57bde9bf took 0.3 ms. The watcher calls it in every step while a day waits. This was measured on `Gaps` alone.
- **Cause:** Each folder is a writer of its own, which kept its latest 200 files apart for good. `lost` went through all writers' files once for each writer.
- **Fix:** A writer's files are all joined once it has had no new one for seven days. `lost` sorts them out once, and passes over the writers that have had none since the day in question.
- **Cost:** That year now leaves 1,600 such files in the notes, not 73,000, and a call takes 5 ms, or 24 ms for its first day. A file that comes over a week late can still fill a gap, but no longer part two runs.
- **Test:** `test_folders_that_get_no_more_files_keep_only_their_gaps_in_the_notes`, in `tests/client/test_lost_files.py`.

[Packets' times](../writers-by-time.md) have since replaced this rule and its tests. `tests/client/test_unseen_files.py` tests that readers are told of lost files.
