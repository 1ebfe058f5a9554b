# O117: after a restore, a day waits to be rebuilt from captures that an old catalog has let go

- **Found by** a developer, who tried a lead from a review of the restore in the simulation.
- **How it showed:** The lost history owes a rebuild, and the old catalog runs `delete --captures`. After the restore the captures count as lost, and the day publishes no late file.
- **Cause:** [O87](O87.md)'s fix was passed over while a rebuild was owed.
- **Fix:** The captures count as expired first. A rebuild that then can't be made is called off, and `rebuild` says why.
- **Cost:** None.
- **Test:** `test_a_rebuild_of_captures_that_the_side_history_has_let_go_is_called_off`, in `tests/simulation/test_restored_expiry.py`.
