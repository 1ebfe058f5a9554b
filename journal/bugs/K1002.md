# K1002: A watcher with another state folder claims nothing

- **Found by** the project's own records.
- **How it showed:** Files were removed that the second cluster never got.
- **Cause:** Claims were only in the state folder.
- **Fix:** They are also posted among the files, with what their cluster has: see [positive-proof.md](../positive-proof.md). A watcher that has never started can claim nothing.
- **Cost:** Each watched folder gets a hidden one.
- **Test:** `test_files_stay_for_a_watcher_with_another_state_folder_until_it_has_sent_them` and the four after it in `tests/client/test_two_clusters.py`.
