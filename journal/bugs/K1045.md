# K1045: a folder missed a stopped tap

- **Found by:** the project's own list of known issues.
- **Showed:** Half of a day's traffic was absent, with no caveat. A cluster missed it too if the day before was published later.
- **Cause:** Only a cluster's round looked at the day before, and only at that moment.
- **Fix:** Both use `plan/stopped_taps.py`, and a publication also tells the day after it. `tap retire` works on a folder. See [stopped-taps](../stopped-taps.md#keeping-what-is-known).
- **Test:** `test_a_folder_follows_the_same_rule`, `test_a_tap_that_a_folder_retires_is_missed_only_before_its_last_day` and `test_or_be_published_later`, in `tests/analysis/test_told_gaps.py`.
