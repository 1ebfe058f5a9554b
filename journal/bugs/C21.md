# C21: after a disk's passing outage, its copies stayed missing until the node restarted

- **Found by** an independent tester of the cluster's core.
- **How it showed:** A disk failed all calls for 10 s. Fifteen audits later nine copies were still missing.
- **Cause:** A blob that couldn't be moved to the quarantine was hidden until it was written again. The repair found it sound, and so wrote nothing.
- **Fix:** A check that passes takes a blob out of hiding, and the node tries the hidden ones again at each audit's interval. Only the front keeps that list, and its children hand theirs over.
- **Cost:** None.
- **Test:** `test_a_blob_that_cannot_be_read_is_no_copy_but_is_kept`, in `tests/store/test_bad_disks.py`, and `test_last_copies_outlast_reads_that_fail_for_a_while`, in `tests/placement/test_bad_disks.py`.
