# S7: uploads that came together passed `disk_bytes`, and the cluster then stopped for good

- **Found by** an independent tester of the cluster under stress.
- **How it showed:** Thirty taps took disks of 200 MiB to as much as 379. Even `list-days` then failed, and a restart didn't help.
- **Cause:** Room was checked without a shard's size, and drafts weren't counted. A disk past its quota refused the journal, and nothing is deleted until that is written.
- **Fix:** Every draft [claims its room](../bad-disks.md) before it writes. The journal passes a quota. At first all thirty files then stored a part and were refused, so no more large files begin within 10 s than there is room for (`control/starts.py`). Eight of the script's are taken.
- **Cost:** Uploads stop sooner. On a nearly full cluster a large file may wait for its turn. Slow senders, and those that give no size, may still each store a part and be refused. Room is then [made for them](C30.md), or their parts go with their leases.
- **Test:** `test_uploads_that_come_together_keep_within_the_quota`, `test_large_files_that_come_together_are_taken_as_far_as_they_fit` and `test_a_cluster_that_is_past_its_quota_can_make_room`, in `tests/placement/test_bad_disks.py`.
