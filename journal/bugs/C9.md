# C9: a folder of blobs that was removed under its node was never repaired

- **Found by** an independent tester of the cluster's core.
- **How it showed:** After 30 audits all of the node's captures still lacked a copy.
- **Cause:** The node remembered each folder that it had made, so every later commit into it failed.
- **Fix:** A commit makes a missing folder again, as a draft does. A full survey also counts the used bytes afresh.
- **Cost:** One more `stat` for each commit.
- **Test:** `test_a_folder_that_is_removed_under_its_node_is_filled_again`, in `tests/placement/test_bad_disks.py`.
