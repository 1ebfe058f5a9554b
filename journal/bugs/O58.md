# O58: a restore dropped a rebuild that had been asked for

- **Found by** an independent tester of the fix of O47, by reading.
- **How it showed:** A `rebuild` was still owed in either history. After the restore the day had a new version that was not counted again, and no rebuild was owed.
- **Cause:** A day records the number of the version that must be rebuilt. The restore raised `last_version` to it or past it, and never looked at the side history's request.
- **Fix:** A rebuild that either history owes is owed for the next number, if the day keeps all its captures.
- **Cost:** None.
- **Test:** `test_a_rebuild_that_was_owed_is_made_after_the_restore`, in `tests/simulation/test_restored_matrices.py`.
