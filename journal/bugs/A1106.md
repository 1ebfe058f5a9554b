# A1106: a retracted file that was followed past midnight held the sign-off

Status: fixed.

- **Found by** a tester of `retract`, before its release.
- **How it showed:** Sent again unchanged, it was refused as another file with the same name.
- **Cause:** The first day's word knows only the file's beginning, and that day was asked first.
- **Fix:** All its days are asked, and one that knows the very file decides.
- **Test:** `test_a_file_that_was_followed_past_midnight_is_left_out_once_its_days_have_retracted_it`.
