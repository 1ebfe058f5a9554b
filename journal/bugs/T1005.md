# T1005: A file is removed that the cluster is known to have lost

- **Found by** an independent tester.
- **How it showed:** The day could never be published.
- **Cause:** The cluster confirmed a file by its receipt alone.
- **Fix:** It refuses while the audit has found any of the file's packets lost, so the watcher sends the file again. A loss that no audit has found yet is still confirmed.
- **Test:** `test_a_file_that_the_cluster_has_lost_is_sent_again_before_it_is_removed` in `tests/client/test_lost_copies.py`.
