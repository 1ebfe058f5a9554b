# T181: a disk that had only a copy in a hidden folder doesn't hold its tap's day when it goes missing

- **Found by** a review of the code. It is a variant of [T131](T131.md).
- **How it showed:** One of a tap's two disks had only `.rsync-partial/b.pcap`, which held the sign-off. The disk was unmounted, and the day was signed off without that file.
- **Cause:** `Watcher._note_disks` named the tap for the file's folder, so it noted the disk for a tap called `.rsync-partial`.
- **Fix:** A disk is noted for the tap whose days the file holds, which is every tap if the file lies deeper in a hidden folder.
- **Cost:** None.
- **Test:** `test_a_disk_that_had_only_a_copy_in_a_hidden_folder_holds_its_day`, in `tests/client/test_watcher_troubles.py`.
