# C6: one hung disk stopped uploads

- **Found by** an independent tester of the cluster's core.
- **How it showed:** Files of 16 MB got no further for 45 s, though five of six nodes were sound.
- **Cause:** The node that was given a shard padded its reply for ever, and went on being given shards.
- **Fix:** A node whose disk has a call that has lasted 10 s [counts as down](../bad-disks.md), and cuts its slow replies. A coordinator whose disk hangs ends its term, unless it is the only control node.
- **Cost:** An upload that meets a hung disk takes about 10 s longer.
- **Test:** `test_a_file_that_needs_all_six_disks_is_taken_without_the_hung_one`, in `tests/cluster/test_hung_disks.py`.
