# Y1113: a day that was deleted as wrong gave the next day a false gap

- **Found by:** a tester of the stopped taps' gaps, before their release.
- **Showed:** The next day missed a tap whose name had been mistyped.
- **Cause:** A day's senders outlasted every deletion.
- **Fix:** `--wrong` drops them. If the day is sent again, its publication tells the next day of its real taps.
- **Test:** `test_no_tap_of_a_day_that_was_wrong_is_missed`, in `tests/analysis/test_told_gaps.py`.
