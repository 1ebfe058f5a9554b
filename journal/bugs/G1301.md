# G1301: a restore forgot the old catalog's `delete --wrong`

Status: fixed.

- **Found by** an independent tester.
- **How it showed:** An old catalog served, and deleted a day as wrong. After the restore the day was deleted, but a second archive served it for good, and `archive --from` took it back.
  A change of home was undone likewise (G1307).
- **Cause:** The restore took each of the records for archives from the first history that had it.
- **Fix:** `control/restore/archive_words.py` joins them: the wrong versions, those that runs were given, the places of runs, and a change of home. A word from after the parting stands over one from before.
- **Test:** `tests/simulation/test_archive_words.py`.
