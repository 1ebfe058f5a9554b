# T175: a watcher that is paused inside a scan signs a day off without the files that went meanwhile

- **Found by** an independent tester of the taps. It is a variant of [T165](T165.md).
- **How it showed:** The watcher was following a real tcpdump's file, and was paused for some 6 s just as it opened another tap's new files. Meanwhile tcpdump rotated four times, and all but the newest two files were removed. The watcher sent the first through its descriptor, and signed the day off with 25,000 of 50,000 packets. It holds the day if the pause begins between two scans.
- **Cause:** `Watcher._note_debts` in `client/watch.py` reads the clock at the end of a scan, and gives it to `Owed.look` with a listing from before the pause. That look counts as blind, but misses nothing. The next one misses the file, but seems to come within three seconds.
- **Fix:** The time without a look is counted from the start of one scan to the end of the next.
- **Cost:** Both scans' own time counts towards the three seconds.
- **Test:** `test_a_ring_that_turns_inside_a_scan_holds_its_day` in `tests/client/test_lost_files.py`.

[Packets' times](../writers-by-time.md) have since replaced this rule and its tests. `tests/client/test_unseen_files.py` tests that readers are told of lost files.
