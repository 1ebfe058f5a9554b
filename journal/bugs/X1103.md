# X1103: a followed file that is retracted from its first day only holds the sign-off

- **Found by** a tester, before the release.
- **How it showed:** Sent again unchanged, it is refused as another file of that name. Nothing is miscounted.
- **Cause:** That day's word knows only the file's beginning, and the next day has no word.
- **Fix:** It is taken for the retracted file if it begins with all that file's packets, and has no more in that day. As before, it is left out only if no other day lacks it.
- **Test:** `test_a_file_that_was_followed_past_midnight_is_left_out_once_its_days_have_retracted_it` in `tests/simulation/test_retractions.py`.
