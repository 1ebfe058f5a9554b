# O7: the upgrade dropped kept captures that came before an expired file which spanned midnight

- **Found by** an independent tester of the operator's tools.
- **How it showed:** 0.4.0 kept ten captures of a day, and after the upgrade none was kept.
- **Cause:** Format 1 expired receipts one by one, and format 2 counts the first so many. The migration took the highest.
- **Fix:** Only the unbroken run from the start counts as expired. A later one stays as a receipt without bytes, and `Day.unkept` says that the day can't be made again. A day that 0.5.0 migrated has already lost those captures.
- **Cost:** One optional field in a day's record.
- **Test:** `test_a_capture_that_expired_out_of_turn_takes_no_other_with_it`, in `tests/releases/test_edges.py`.
