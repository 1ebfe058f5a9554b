# B1202: a claim silently skipped an inner folder that its watcher could not write to

Status: fixed, but for what [W1112](W1112.md) leaves.

- **Found by** an independent tester of the fix to [W1106](W1106.md), before its release.
- **How it showed:** The second cluster's watcher had `--tap`, and could write only to the top folder. A container that had only an inner folder removed files, and that cluster got 600 of 1,800 packets. No note was printed.
- **Cause:** Only "not supported" counted as a failure to mark a folder.
- **Fix:** Any folder that takes no mark gets a hidden folder, or else locks and the note that asks for both watchers to run together.
- **What can't be fixed:** In the tester's script the two never run together, so it still loses its files, now after that note. The container sees nothing that the other watcher may change.
- **Test:** `test_a_claim_is_seen_from_an_inner_folder_that_its_watcher_cannot_mark` in `tests/client/test_two_clusters.py`.
