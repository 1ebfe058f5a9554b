# L1003: from a coordinator's fifth day on, each round read the whole day again

Status: fixed.

- **Found by** a tester of 0.10.0.
- **How it showed:** One more file cost 1.24 s of CPU in a day of 11,520, against 0.23 s.
- **Cause:** Of five cached days the smallest went, which was the open one.
- **Fix:** The day that was just added never goes, and finished days go first.
- **Test:** `test_an_open_day_is_not_read_again_for_each_round_after_four_larger_days`, in `tests/simulation/test_contained_faults.py`.
