# T172: when summer time ends, dumpcap's unbroken numbers pass for a gap, and the day is held for good

- **Found by** an independent tester of the taps. It follows from the fix of [T165](T165.md).
- **How it showed:** The real `dumpcap -b duration:3` and `send --watch --remove-sent` ran with no fault, in a zone whose local time was set back by an hour. Every packet was acknowledged. The watcher then said that "file number 00001 … was never seen", though it had sent that file, and didn't sign the day off. No packet is lost.
- **Cause:** `Gaps.note` in `client/gaps.py` sorts a scan's files by the local time in their names. At the rotation, the new file comes first and becomes `last`. The file that was just closed then has a later time and a lower number, so `_Series.with_file` takes it for a dumpcap that was started again, and all numbers below it for missing. By reading, a watcher that is stopped or waiting during the repeated hour skips that hour's files, and misses those.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t172_dumpcap_when_summer_time_ends.py`.
