# T168: a short copy settles the debt of a whole file that has gone unsent

- **Found by** an independent tester of the taps. It is a variant of [T161](T161.md).
- **How it showed:** During an outage the watcher saw `a.pcap`, beside an `a.pcap.gz` that was cut short, as a killed gzip leaves it. The watcher was stopped, and `a.pcap` was removed. It then sent the cut copy, and signed the day off with 5,175 of 10,200 packets. It holds the day if there is no such copy.
- **Cause:** A `Debt` has no length, so `Owed.settle` in `client/owed.py` drops it for any file with the same first packet.
- **Fix:** A debt has a length, and only a copy that is at least as long settles it. One whose compression breaks off settles no other. A refusal settles nothing either, so a refused file that a ring then drops still holds its days.
- **Cost:** Removing a refused file no longer frees its days. They need a corrected copy, or `send --done`.
- **Test:** `test_a_short_copy_does_not_stand_for_a_file_that_has_gone_unsent` and `test_a_refused_file_that_goes_holds_its_day_until_it_is_corrected`, in `tests/client/test_lost_files.py`.
