# T203: a dumpcap that rotates once more after its successor has started holds the day for good

Status: fixed.

- **Found by** an independent tester of the taps. It is a variant of [T174](T174.md), and by reading no side effect of its fix.
- **How it showed:** A second real dumpcap was started with the same `-w` before the first was ended, as for a restart that misses no packet. The first opened its file 4 in that time, and rsync mirrored all the files. Every packet was acknowledged. The watcher said that "file number 00002 … was never seen", though it had sent both such files, and didn't sign the day off. It signs off if the first is ended before the second starts. No packet is lost.
- **Cause:** `_Series.with_file` in `client/gaps.py` knows one run at a time. The old run's file 4 follows the new run's file 1, so 2 and 3 pass for missing. The new run's next file then passes for a third run.
- **What was tried:** With the stretches of [T200](T200.md), the new run's files continue their own. The old run's late file was taken to have no gap before it if it had that run's next number, and the new run had files on both sides of it.
- **Why that fails:** The numbers 4, 1, 5, 2 are those of two runs that overlap. They are also those of three runs, of which the second has lost its files 2 to 4 and the third its file 1 ([T220](T220.md)). Only the time of a file's last write could tell these apart, and a copy may not keep it. A held day is the smaller harm.
- **Fix:** The watcher no longer reads numbers in names, and readers are told of the time that no file covers ([writers-by-time](../writers-by-time.md)).
- **Test:** `test_a_day_is_signed_off_and_has_a_gap_just_where_files_were_lost`, in `tests/client/test_unseen_files.py`.
