# K1026: an archive served a wrong day until it had a replacement

- **Found by:** the project's own list of known issues.
- **Showed:** A day that was deleted as wrong was served until the first run after its replacement, and for good if the site was lost first.
- **Cause:** A deletion didn't say why, so it couldn't be passed on.
- **Fix:** `delete --wrong` withdraws the day from the home at once, and from another archive at its next run. That last wait is a premise.
- **Test:** `test_a_wrong_day_leaves_the_home_at_once_and_another_archive_at_its_next_run`, in `tests/site/test_deleting.py`.
