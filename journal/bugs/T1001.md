# T1001: A restart drops its watcher's claim for a moment

- **Found by** an independent tester.
- **How it showed:** The second cluster got 600 of 1,800 packets.
- **Cause:** The old claim was withdrawn first, and the new one lacked its linked folders until a scan.
- **Fix:** The new one is written first, and keeps the old one's folders. A reader lists the claims until the names stay the same.
- **Test:** `test_a_claim_stands_throughout_its_watchers_restart` in `tests/client/test_two_clusters.py`.
