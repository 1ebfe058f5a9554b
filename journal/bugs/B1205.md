# B1205: a watcher with `--tap` never posted the claim of a reader of an inner folder

- **Found by** an independent tester of the fix to [W1112](W1112.md), before its release.
- **How it showed:** The two ran together, as the manual asks, and were stopped. The first then removed files, and the reader's cluster got 600 of 1,800 packets.
- **Cause:** A watcher looked for locks only where it had a hidden folder, and not in the folders that it had marked.
- **Fix:** It looks at each marked folder when it first meets it, and then every 10 s. Where there is no hidden folder, a lock becomes a mark, so that an emptied folder can still be removed.
- **Test:** `test_a_watcher_with_a_named_tap_posts_the_claim_of_a_reader_of_an_inner_folder` in `tests/client/test_two_clusters.py`.
