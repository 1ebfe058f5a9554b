# G1: a restore with a backup of a halted catalog revived a revoked admin token

- **Found by** an independent tester of the guards and limits.
- **How it showed:** The real tokens were gone too.
- **Cause:** That backup became the first history, since its commits had the highest numbers.
- **Fix:** See [O12](O12.md). Histories are now ranked by the nodes that saw them.
- **Cost:** None.
- **Test:** `test_a_halted_catalog_gives_no_backup_and_a_restore_takes_none_that_an_earlier_release_gave`, in `tests/simulation/test_side_histories.py`.
