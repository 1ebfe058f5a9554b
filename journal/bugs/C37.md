# C37: one blob that couldn't be unlinked kept other garbage on its disk for good

- **Found by** an independent tester of the fixes to storage.
- **How it showed:** One blob was made immutable, and its day was deleted. That node kept 28 of the 40 captures, and `health` said ok.
- **Cause:** A removal stopped at its first error, and each audit sent the rest in the same order.
- **Fix:** It goes on past such a blob, which counts as damage once. So `health` names the disk.
- **Cost:** None.
- **Test:** `test_a_blob_that_cannot_be_deleted_keeps_no_other_and_its_disk_is_named`, in `tests/placement/test_bad_disks.py`.
