# O131: a restore undoes a rebuild that the old catalog has finished

- **Found by** a developer, who tried a lead from a review of the restore in the simulation.
- **How it showed:** The lost history adds a file to a day, and the old catalog rebuilds that day. After the restore the matrix is the one that was never counted again, and no rebuild is owed.
- **Cause:** The restore kept only the rebuilds that were still owed.
- **Fix:** A rebuild is owed again if another history's last one is later than that of the day that stands, or used a newer counting rule. If only the history that rebuilt the day has let its captures go, its matrix stands.
- **Cost:** One more rebuild. If the captures are gone and the rebuilt matrix can't stand, the rebuild is called off as in [O117](O117.md).
- **Test:** `test_a_rebuild_that_the_old_catalog_has_finished_is_not_undone` and the one after it, in `tests/simulation/test_restored_matrices.py`.
