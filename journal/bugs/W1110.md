# W1110: Cloned disks hide a stopped watcher's folder

- **Found by** an independent tester.
- **How it showed:** Half a day was signed off.
- **Cause:** Its folder had the same file system id and inode as the running watcher's, and passed for that.
- **Fix:** Folders are told apart by their random names.
- **Test:** `test_a_stopped_watchers_folder_on_a_cloned_disk_is_no_folder_of_this_one` in `tests/client/test_several_watchers.py`.
