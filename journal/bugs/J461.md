# J461: `health` doesn't show the loss of a file that only waiting strays need

- **Found by** a developer, as a fault of the fix of [P303](P303.md). No release has it.
- **How it showed:** A file's own day had let it go, its strays waited for an expired day, and all its copies were lost. `health` reported no loss.
- **Cause:** The audits kept that file like any other, but the status left out every day that is off the site.
- **Fix:** Strays [no longer wait](../waiting-strays.md). An expired day refuses their file, which stays on its tap.
- **Cost:** That refusal.
- **Test:** `test_an_expired_day_keeps_only_its_strays_out_and_acknowledges_none_until_it_is_back` in `tests/site/test_archive_home.py`.
