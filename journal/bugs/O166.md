# O166: if both histories deleted files of one tap, those of one make up for those of the other

- **Found by** a review of [O162](O162.md)'s fix, and shown in the simulation.
- **How it showed:** The lost history deletes a day with one file of a tap, as one that was sent by hand. An old catalog deletes it with two others. After the restore, a watcher sends those two again, and its sign-off is taken without the first.
- **Cause:** `_with_deletions` in `control/merging.py` kept the higher of the two counts, which is less than their union.
- **Fix:** Counts that differ are added. For those that agree, see [O170](O170.md).
- **Cost:** If the counts differ, a file that both deleted counts twice. The watcher is then refused, and names `send --done`.
- **Test:** `test_the_files_that_one_history_deleted_do_not_make_up_for_one_that_the_other_did`, in `tests/simulation/test_restored_calls.py`.
