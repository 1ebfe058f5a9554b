# T250: a clock that is set back by over two of dumpcap's rotations holds the day for good

Status: fixed.

- **Found by** an independent tester of the taps. It is a side effect of the fix of [T220](T220.md): commit 57bde9bf signs the day off.
- **How it showed:** A real dumpcap wrote a file for every 10 s, and its clock was set back by 25 s in the middle of the run, with libfaketime. The packets' times went back too. Every file was seen, and all 5,000 packets were acknowledged. The watcher said that "file number 00006 … was never seen", and didn't sign the day off. It signs off if the step is 5 s or 15 s. No packet is lost. On `Gaps` alone, the end of summer time is not affected.
- **Cause:** `_Series._adjoins` in `client/gaps.py` leaves out the stretch that the clock was set back from only once that stretch ends with the number just before the step. But files are added in the order of their names, so its last files haven't been added yet. Its end for the time being lies between two files after the step, and parts them. Nothing joins them later.
- **What was tried:** Once all files had been added, the stretches that then adjoined were joined. That ends this false gap.
- **Why that fails:** A model drew 40,000 histories of up to three short runs, with clocks that are often set back and 15% of the files lost. The joining freed 1,005 that had no gap, but also 77 that had one and are held now. One has the numbers 1, 2, 3, 4 and 6 at seconds 38, 46, 27, 38 and 10. There the lost file 5 comes just where the clock is set back to before the first file ([T201](T201.md)), and only the false gap holds the day. A held day is the smaller harm. Undoing the fix of T220 would sign days off early with no step of the clock at all.
- **Fix:** The watcher no longer reads numbers in names, and readers are told of the time that no file covers ([writers-by-time](../writers-by-time.md)).
- **Test:** `test_a_day_is_signed_off_and_has_a_gap_just_where_files_were_lost`, in `tests/client/test_unseen_files.py`.
