# O52: a migration that waited for one full disk filled the others

- **Found by** an independent tester of the fixes to restores and upgrades.
- **How it showed:** Each try left the copies that the other two nodes had taken. They were full within 12 s, published captures went early, and room on the first disk no longer helped.
- **Cause:** Each try drew new names, and nothing is collected while the cluster is halted.
- **Fix:** The names of copies that didn't finish are kept, and those blobs are deleted before the next try.
- **Cost:** None.
- **Test:** `test_waiting_for_one_full_disk_does_not_fill_the_others`, in `tests/releases/test_edges.py`.
