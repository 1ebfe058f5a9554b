# O160: a `publish` that waits across a restore ends before its captures are published

- **Found by** a developer, who tried a lead from a review of the restore in the simulation.
- **How it showed:** An old catalog takes a file and a `publish`, whose goal is "one receipt". After the restore, the lost history's version has one receipt, which is another file. That passes for the goal. So does a version of the old catalog, for a goal that the lost history has set.
- **Cause:** A goal holds a receipt's number and a version's, and two histories give the same numbers to different things.
- **Fix:** A goal says in which commit it was set. `get-day` refuses it if the catalog has gone back or been restored since, as any change from before a restore is refused.
- **Cost:** `publish` and `rebuild` fail across any restore, even one that has renumbered nothing. The request stands ([O161](O161.md)), and running the command again waits for it.
- **Test:** `test_a_publish_does_not_take_the_other_historys_receipts_for_its_own`, in `tests/simulation/test_restored_calls.py`.
