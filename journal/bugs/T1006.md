# T1006: One container's watcher withdraws another's claim

- **Found by** an independent tester.
- **How it showed:** The second cluster got 600 of 1,800 packets.
- **Cause:** Claims were compared by path.
- **Fix:** A claim replaces another only if it has the very same folders.
- **Test:** `test_a_watcher_of_another_folder_at_the_same_path_ends_no_claim` in `tests/client/test_two_clusters.py`.
