# T212: if three histories have deleted a day, a restore miscounts the files that they took

- **Found by** a review of [O166](O166.md)'s fix. It was shown on the merge of made-up histories, and not on a cluster.
- **How it showed:** Counts of 1, 2 and 2 files gave 5 in place of 3, so a watcher that had sent them all again would be refused. Counts of 1, 2 and 3 gave 3 in place of 6, so one could sign off early. Both depended on the histories' order.
- **Cause:** `_with_deletions` in `control/merging.py` compared each history's count with the sum so far.
- **Fix:** It takes all the histories at once, and adds each one's count once. [O170](O170.md) says when equal counts are taken for the same files.
- **Cost:** None.
- **Test:** `tests/records/test_merged_deletions.py`.
