# J2: a restore dropped acknowledged captures, and succeeded

- **Found by** a review of the project's own records.
- **How it showed:** Two nodes paused for 15 s during a restore, and a day kept 1 of 2,101 files. A capture that couldn't be compared was dropped too.
- **Cause:** Any failure to take a side history's receipt in was final.
- **Fix:** The cluster stays halted and tries again (`control/orphans.py`). After 20 s the command names what is stuck. Only a later `--without` gives that up, which keeps its blobs and marks its day. A second founding now has to be forced, so the rerun's copy of the script forces one, and gives `--prefer disks` and `--without 3` ([O20](O20.md)).
- **Cost:** A restore may need a second command.
- **Test:** `test_a_restore_waits_for_receipts_that_it_cannot_read_now` and `test_a_capture_that_cannot_be_compared_is_named_and_is_kept_even_if_it_is_given_up`, in `tests/simulation/test_side_histories.py`.
