# C32: one folder that couldn't be listed stopped all repair on its node, and `health` didn't name the disk

- **Found by** an independent tester of the fixes to storage.
- **How it showed:** One day's folder on a running node could not be listed, and another node was then lost. Five days went on lacking copies, and the first node could not have been started again.
- **Cause:** The error failed every survey of the whole disk, so the audits took the node for silent, while its heartbeats said that all was well.
- **Fix:** A survey leaves such a folder out and counts it as damage, and the disk is called failing, as in [C28](C28.md). A restore or a migration still gets the error, since it must not take the folder for empty.
- **Cost:** One such folder empties its disk.
- **Test:** `test_a_folder_that_cannot_be_listed_stops_no_repair_and_its_disk_is_named` and `test_a_folder_that_cannot_be_listed_never_passes_for_an_empty_one_in_a_restore`, in `tests/placement/test_bad_disks.py`.
