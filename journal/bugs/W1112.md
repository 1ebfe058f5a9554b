# W1112: A watcher with a read-only mount claims nothing

- **Found by** an independent tester.
- **How it showed:** A second cluster got 900 of 1,500 packets. The watcher had said that it could post no claim.
- **Cause:** It shares no writable place with the watcher that removes.
- **Fix:** None is possible without such a place. The manual had promised otherwise, and now asks for a shared state folder.
- **Test:** `test_files_stay_for_a_watcher_with_a_read_only_mount_and_another_state_folder` in `tests/client/test_two_clusters.py`, an expected failure.
