# C20: reads that failed for a few seconds took a disk's sound copies away for good

- **Found by** an independent tester of the cluster's core.
- **How it showed:** Reads gave `EIO` for 10 s. The scrub moved 24 sound blobs to the quarantine, among them the last copies of four captures.
- **Cause:** One `EIO` counted as damage, and nothing ever read the quarantine again.
- **Fix:** A blob that can't be read stays where it is, hidden from audits, and counts again once it can be read. A quarantined blob is checked once more before it is deleted, and goes back if it is sound.
- **Cost:** None.
- **Test:** `test_last_copies_outlast_reads_that_fail_for_a_while`, in `tests/placement/test_bad_disks.py`, and `test_a_sound_blob_that_was_misread_comes_back_from_the_quarantine`, in `tests/store/test_bad_disks.py`.
