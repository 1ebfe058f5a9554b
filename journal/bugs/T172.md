# T172: when summer time ends, dumpcap's unbroken numbers pass for a gap, and the day is held for good

Status: fixed in 0.7.0.

- **Found by** an independent tester of the taps. It follows from the fix of [T165](T165.md).
- **How it showed:** The real `dumpcap -b duration:3` and `send --watch --remove-sent` ran with no fault, in a zone whose local time was set back by an hour. Every packet was acknowledged. The watcher then said that "file number 00001 … was never seen", though it had sent that file, and didn't sign the day off. No packet is lost.
- **Cause:** `Gaps.note` in `client/gaps.py` sorts a scan's files by the local time in their names. At the rotation, the new file comes first and becomes `last`. The file that was just closed then has a later time and a lower number, so `_Series.with_file` takes it for a dumpcap that was started again, and all numbers below it for missing. By reading, a watcher that is stopped or waiting during the repeated hour skips that hour's files, and misses those.
- **First fix, since removed:** Of two files, the later is the one that two of three signs call later: the time in its name, its first packet's time and its number (`_Place.follows`). The packet's time alone would let one stray timestamp hide all later gaps. A file without packets goes by its name, unless it has the next number, was modified later and is named at most an hour earlier.
- **Since then:** A dumpcap that was started again within the repeated hour did pass for a gap, in tests with dumpcap's names. The stretches of [T200](T200.md) end that, and have replaced the rule for files without packets.
- **Its cost:** Nothing more is read.
- **What that left open:** If dumpcap is started again within the repeated hour, a file of one run can stand for the other's lost one of that number. Only the packets' times could show that, and one stray time would then hold a whole day for good. A start in that hour can still pass for a gap, if both runs have the same numbers in it.
- **Fix:** Names no longer decide what is called complete: the receipts do ([coverage](../coverage.md)). Packets' times are in UTC, so a repeated local hour neither holds a day nor hides a lost file.
- **Test:** `test_losses_that_the_names_of_files_hide`, in `tests/plan/test_coverage.py`, and for the readers `tests/analysis/test_caveats.py`.
