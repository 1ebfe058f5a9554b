# H2: an upload was acknowledged with a shard that its node no longer had

- **Found by** an independent tester who checked recorded histories under faults.
- **How it showed:** A holder was restarted on an older image of its disk during a slow upload. Two more losses then destroyed the acknowledged file.
- **Cause:** A shard's seal named only the disk's label, which an old image has too. The audit after the restart found nothing, since the upload had no receipt yet.
- **Fix:** The seal has the node's boot, which the coordinator compares as it records the upload. A holder with another boot is asked for its shards (`node/holders.py`), and the sender replaces those that are gone.
- **Cost:** About 25 bytes for each holder in an offer. After a restart, the holder reads its shards of the uploads under way once more.
- **Test:** `test_a_holder_that_restarts_during_an_upload_is_asked_for_its_shard`, in `tests/placement/test_bad_disks.py`.
