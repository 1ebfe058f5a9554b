# W1107: A disk that was taken out under 0.10.0 ends the sign-offs at the upgrade

- **Found by** an independent tester.
- **How it showed:** The spool had been moved, and its old claim was still there.
- **Cause:** A stopped watcher's missing disk holds every day.
- **Fix:** For a claim of 0.10.0 it holds nothing, as in that release, unless it is in or above the running watcher's folders.
- **Test:** `test_a_disk_that_release_0_10_0_has_left_holds_no_day` in `tests/client/test_several_watchers.py`.
