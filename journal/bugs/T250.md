# T250: a clock that is set back by over two of dumpcap's rotations holds the day for good

Status: open. Rank 3.

- **Found by** an independent tester of the taps. It is a side effect of the fix of [T220](T220.md): commit 57bde9bf signs the day off.
- **How it showed:** A real dumpcap wrote a file for every 10 s, and its clock was set back by 25 s in the middle of the run, with libfaketime. The packets' times went back too. Every file was seen, and all 5,000 packets were acknowledged. The watcher said that "file number 00006 … was never seen", and didn't sign the day off. It signs off if the step is 5 s or 15 s. No packet is lost. On `Gaps` alone, the end of summer time is not affected.
- **Cause:** `_Series._adjoins` in `client/gaps.py` leaves out the stretch that the clock was set back from only once that stretch ends with the number just before the step. But files are added in the order of their names, so its last files haven't been added yet. Its end for the time being lies between two files after the step, and parts them. Nothing joins them later.
- **Fix:** None yet. Once all files have been added, join the stretches that then adjoin. That has not been tried.
- **Test:** `tests/finds/taps/t250_clock_set_back_over_two_rotations.py`.
