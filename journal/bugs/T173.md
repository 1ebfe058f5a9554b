# T173: the files of a dumpcap that is started again stand for an earlier run's lost ones

- **Found by** an independent tester of the taps. It is a variant of [T165](T165.md).
- **How it showed:** rsync mirrored the ring of a real dumpcap, and missed file 2 while the link was down. The watcher named the number and held the day. dumpcap was then started again, on the next day. Once its new file 2 had come, the watcher signed the old day off with 1,500 of 2,000 packets.
- **Cause:** `_Series.with_file` in `client/gaps.py` lets any file with a missing number fill a gap if it is no older than the file before the gap. It may be newer than the file after it.
- **Fix:** A file fills a gap only if it also comes before the file after the gap, in the order of [T172](T172.md).
- **Cost:** None.
- **Test:** `test_a_later_run_of_dumpcap_fills_no_gap_of_an_earlier_one` in `tests/client/test_lost_files.py`.

[Packets' times](../writers-by-time.md) have since replaced this rule and its tests. `tests/client/test_unseen_files.py` tests that readers are told of lost files.
