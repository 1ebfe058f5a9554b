# K1001: Two client files of one path end another cluster's claim

- **Found by** the project's own records.
- **How it showed:** Files were removed that the second cluster never got.
- **Cause:** A watcher took a stopped one with the same client file for its own earlier self.
- **Fix:** It no longer does. Only a replaced client file of a running watcher, or `--take-over`, ends a claim.
- **Test:** `test_a_client_file_of_the_same_path_ends_no_other_clusters_claim` in `tests/client/test_two_clusters.py`.
