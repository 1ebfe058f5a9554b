# O707: A new cluster that takes a day from a second archive hides the first one's bytes

- **Found by** an independent tester of the operator's tools. It is what the fix of [O601](O601.md) leaves.
- **How it showed:** A second archive copies a version before its bytes are counted, or before its sign-off. The first archive copies it afterwards. The site is lost, and a new cluster takes the day from the second archive. After its first `archive --to FIRST`, that archive's readers are told that the day has no bytes or services, and that it "may be incomplete".
- **Promise:** docs/archive.md says that an archive keeps a version's bytes "even if the cluster loses its own", and that a day which is taken back stands in place of the life that it came from.
- **Cause:** `with_latest_origin` in `archive/runs.py` applies only to an entry of the cluster's own. So both lives stand, and the newer wins the tie.
- **Fix:** Any cluster's entry may now stand for the origin, once its receipts have been compared ([O704](O704.md)), and whether it is the earlier or the later. Both lives still stand if it has a withdrawal or a doubt that the cluster lacks, or another cluster's shorter silence.
- **Cost:** A sign-off that only the hidden entry has is no longer shown, so its tap may be named as missing.
- **Test:** `test_a_new_cluster_hides_the_first_archives_life_unless_that_has_a_caveat` in `tests/site/test_two_archives.py`.
