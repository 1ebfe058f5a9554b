# O162: a watcher signs off a day that lacks its files, if both histories have deleted the day

- **Found by** a developer, who tried a lead from a review of the restore in the simulation.
- **How it showed:** The lost history deletes a day. An old catalog deletes it too, with files that a watcher has sent since. After the restore the watcher's sign-off is taken, so the day would be called complete without them.
- **Cause:** A sign-off is checked against the day's tombstone and its count of each tap's deleted files. The restore kept only the lost history's, and that tombstone can be below the life in which the old catalog took the files.
- **Fix:** The day gets the higher of the two tombstones, and both counts of each tap ([O166](O166.md)). If the higher tombstone would lift a mark of doubt, the day keeps the mark.
- **Cost:** A watcher whose files one history took after its own deletion may be refused though they are all there. Its notes can't tell that from a file which the other history deleted. It then names `send --done`, as after any deletion.
- **Test:** `test_a_watcher_signs_no_day_off_whose_file_the_old_catalog_has_deleted_if_both_deleted_the_day`, in `tests/simulation/test_restored_calls.py`.
