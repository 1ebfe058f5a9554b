# J461: `health` doesn't show the loss of a file that only waiting strays need

- **Found by** a developer, as a fault of the fix of [P303](P303.md). No release has it.
- **How it showed:** A file's own day had let it go, its strays waited for an expired day, and all its copies were lost. `health` reported no loss.
- **Cause:** The audits kept that file like any other, but the status left out every day that is off the site.
- **Fix:** The status has the usage of each day with waiting strays. `health`, `usage`, the metrics and a drain's report all read that. Sending the file again ends the alarm.
- **Cost:** None.
- **Test:** `test_health_shows_the_loss_of_a_file_that_only_they_need_until_it_is_sent_again` in `tests/site/test_waiting_strays.py`.
