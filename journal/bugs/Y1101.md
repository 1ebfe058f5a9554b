# Y1101: a range of wrong days passed over those that had expired

- **Found by:** a tester of the new `delete`, before its release.
- **Showed:** The command succeeded, and the cluster and the home went on serving the expired day.
- **Cause:** A range meant the days that have captures.
- **Fix:** With `--wrong` it means the expired ones too.
- **Test:** `test_a_wrong_range_takes_its_expired_days_too`, in `tests/site/test_deleting.py`.
