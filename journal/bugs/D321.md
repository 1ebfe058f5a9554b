# D321: Nearly equal sides are scaled with no note

- **Found by** a review of the code, and then reproduced by the test.
- **How it showed:** 58 minutes against 60 were scaled in silence.
- **Cause:** The note compared lengths after rounding them to a tenth of an hour.
- **Fix:** The note and the scaling share one pair of lengths. They are in seconds, since in minutes a day's first seconds passed for a day from the future.
- **Cost:** None.
- **Test:** `test_a_filling_day_is_set_against_as_much_time_and_says_so` in `tests/analysis/test_one_version.py`.
