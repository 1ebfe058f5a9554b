# S7: uploads that came together passed `disk_bytes`, and the cluster then stopped for good

- **Found by** an independent tester of the cluster under stress.
- **How it showed:** Thirty taps took disks of 200 MiB to as much as 379. Even `list-days` then failed, and a restart didn't help.
- **Cause:** Room was checked without a shard's size, and drafts weren't counted. A disk past its quota refused the journal, and nothing is deleted until that is written.
- **Fix:** Every draft [claims its room](../bad-disks.md) before it writes. The journal passes a quota.
- **Cost:** Uploads stop sooner. Large files that come together to a nearly full cluster may each store a part and all be refused, as all thirty of the script's are. The cluster goes on answering, and their parts are deleted once the senders give up.
- **Test:** `test_uploads_that_come_together_keep_within_the_quota` and `test_a_cluster_that_is_past_its_quota_can_make_room`, in `tests/placement/test_bad_disks.py`.
