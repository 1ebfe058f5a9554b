# T243: two holed files of dumpcap pass for a gap, and the day is held for good

- **Found by** reading, during the fix of [T223](T223.md), and repeated on a real cluster with files that had dumpcap's names.
- **How it showed:** Files 1 and 3 came with holes, were set aside, and then came whole. Every packet was acknowledged. The watcher said that "file number 00002 … was never seen", and didn't sign the day off.
- **Cause:** The names `holed-1-NAME` keep dumpcap's numbers, so they made a series of their own in `client/gaps.py`.
- **Fix:** Files that have been set aside belong to no series.
- **Cost:** None.
- **Test:** `test_holed_files_are_no_series_of_dumpcaps_names`, in `tests/client/test_lost_files.py`.

[Packets' times](../writers-by-time.md) have since replaced this rule and its tests. `tests/client/test_unseen_files.py` tests that readers are told of lost files.
