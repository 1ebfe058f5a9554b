# B1206: `--take-over` failed at a mark that it could not remove

- **Found by** an independent tester of the fix to [W1106](W1106.md), before its release.
- **How it showed:** A watcher that had ended for good had marked a folder above ours, which our user couldn't write to. `--take-over` failed, and every file stayed.
- **Cause:** Only a posted claim had a way to be ended without removing it ([W1105](W1105.md)).
- **Fix:** The state folder notes that mark as ended. Each run of a watcher gives its marks a new random name, so one that returns claims the folder again.
- **Cost:** A watcher writes all its marks again at each start.
- **Test:** `test_a_mark_that_cannot_be_removed_is_ended_for_this_user_until_its_watcher_returns` in `tests/client/test_two_clusters.py`.
