# C17: one failed read had a published day's matrix deleted

- **Found by** an independent tester of the cluster's core.
- **How it showed:** A manifest couldn't be read after a restart, and the next try met a 403. Of the day's 39 blobs only the manifest was left, and `health` said "ok".
- **Cause:** The reader took the day's mark of being unread off before it read, and put it back for only three kinds of error.
- **Fix:** Any error counts as unread. The marks and the holdings change together after the read, and one day's failure no longer leaves other readers running.
- **Cost:** None.
- **Test:** `test_no_failure_to_read_a_snapshot_costs_its_tiles`, in `tests/placement/test_evidence.py`.
