# O161: a restore drops a request for a publication

- **Found by** a developer, in the simulation, while fixing [O160](O160.md).
- **How it showed:** An old catalog acknowledges `publish`, and is halted before the round ends. After the restore the day stays unpublished until it falls due, though the command had said that "the request stands".
- **Cause:** The restore asked for a publication only if some history had already made one.
- **Fix:** It also does if an operator had asked for one in either history.
- **Cost:** None.
- **Test:** `test_a_publication_that_either_history_owed_is_made_after_the_restore`, in `tests/simulation/test_restored_calls.py`.
