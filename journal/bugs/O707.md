# O707: A new cluster that takes a day from a second archive hides the first one's bytes

- **Found by** an independent tester of the operator's tools. It is what the fix of [O601](O601.md) leaves.
- **How it showed:** A second archive copies a version before its bytes are counted, or before its sign-off. The first archive copies it afterwards. The site is lost, and a new cluster takes the day from the second archive. After its first `archive --to FIRST`, that archive's readers are told that the day has no bytes or services, and that it "may be incomplete".
- **Promise:** docs/archive.md says that an archive keeps a version's bytes "even if the cluster loses its own", and that a day which is taken back stands in place of the life that it came from.
- **Cause:** `with_latest_origin` in `archive/runs.py` applies only to an entry of the cluster's own. So both lives stand, and the newer wins the tie.
- **Suggested fix:** Drop that condition, once [O705](O705.md) lets two entries be shown to have one matrix. By the code, the bytes are also hidden, with no caveat, if the second archive's entry is the later one and lacks them.
- **Test:** `tests/finds/operator/o707_a_new_cluster_hides_the_first_archives_bytes.py`.
