# X1103: a followed file that is retracted from its first day only holds the sign-off

Status: open.

- **Found by** a tester, before the release.
- **How it showed:** Sent again unchanged, it is refused as another file of that name. Nothing is miscounted.
- **Cause:** That day's word knows only the file's beginning, and the next day has no word.
- **Fix:** None yet. The refusal could give way when the other days have all the rest.
- **Test:** `test_a_file_that_was_followed_past_midnight_is_left_out_once_its_days_have_retracted_it[1]`, an expected failure in `tests/simulation/test_retractions.py`.
