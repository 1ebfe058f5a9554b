# O50: after `restore --without`, a migrated day's matrix was deleted, though it was to stay

- **Found by** an independent tester of the fixes to restores and upgrades.
- **How it showed:** The journal's record of one of three migrated days was lost. Its tiles were deleted two seconds after the restore.
- **Cause:** The fix of [O17](O17.md) gave all of a term's days one owner. A blob counts as explained once the catalog names its owner, so the other days explained that one away. No release had this bug.
- **Fix:** Each day has an owner of its own, as it had in 0.5.0.
- **Cost:** None.
- **Test:** `test_no_two_days_share_an_owner_since_one_would_explain_the_other_away_after_a_restore`, in `tests/releases/test_edges.py`.
