# T174: two runs of dumpcap that are copied in without their times pass for a gap, and the day is held for good

- **Found by** an independent tester of the taps. It follows from the fix of [T165](T165.md).
- **How it showed:** A real dumpcap had been started twice, and `rsync -r` brought its six files over a slow link, in the order of their names. Every packet was acknowledged. The watcher said that "file number 00001 … was never seen", though it had sent both such files, and didn't sign the day off. It signs off with `rsync -rt`. No packet is lost.
- **Cause:** `_Series.with_file` in `client/gaps.py` takes a file with the next number and a later modification time for the next of its run. So the first run's file 2 follows the second run's file 1. The second run's file 2 then passes for a third run, which lacks file 1. By reading, the same can follow from `gzip` of an earlier run's files, since its open output has the present time.
- **Fix:** A file with the next number must also be the later one in the order of [T172](T172.md).
- **Since then:** Files without packets still went by their modification times, and held the day if two runs' names were within an hour. The stretches of [T200](T200.md) end that.
- **Cost:** None.
- **Test:** `test_two_runs_of_dumpcap_that_come_in_the_order_of_their_names_have_no_gap` and `test_two_runs_of_empty_files_that_come_in_the_order_of_their_names_have_no_gap`, in `tests/client/test_lost_files.py`.

[Packets' times](../writers-by-time.md) have since replaced this rule and its tests. `tests/client/test_unseen_files.py` tests that readers are told of lost files.
