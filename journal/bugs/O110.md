# O110: a call that spans a restore is carried out twice, or passes for done

- **Found by** a developer, who tried a lead from a review of the restore in the simulation.
- **How it showed:** The reply to a sign-off was lost with the catalog. After the restore an operator withdrew it, and its repeat signed the day off again. An old catalog that served took a repeated `token revoke` for a new one. A `delete` that an old catalog had stamped reported success after the restore, and deleted nothing, as in [H50](H50.md).
- **Cause:** The records of calls aren't in the journal, and a first stamp's commit was compared with the tombstones of another history. [O60](O60.md) guarded only `delete --captures`.
- **Fix:** A stamp's `since` names its term as well. A call without a record is carried out only if that commit is in the catalog's past, with no restore since. A sign-off now has its own `since` for the life of its day, which may be from before a restore.
- **Cost:** A command that was in flight when the catalog was lost fails, and says to run it again. One that is started during the halt waits as before.
- **Test:** `tests/simulation/test_restored_calls.py`.
