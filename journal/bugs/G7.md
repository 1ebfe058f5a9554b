# G7: stalled downloads took a node past `disk_bytes`

- **Found by** an independent tester of the nodes' guards.
- **How it showed:** Sixty readers that didn't read took a node with a quota of 200 MiB to 632.
- **Cause:** Each download of another node's shard holds a temporary copy, which nothing counted.
- **Fix:** Those copies and spooled answers [claim their room](../bad-disks.md). A reader that has stalled for 2 s is cut off once there is no room for another such copy. The quarantine counts as used.
- **Cost:** A download may get status 507 from a nearly full node that doesn't have the shard.
- **Test:** `test_stalled_downloads_keep_within_the_quota_and_give_way`, in `tests/cluster/test_quotas.py`.
