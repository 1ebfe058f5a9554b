# O114: a restore refuses an append whose parent the other history has compacted past

- **Found by** a developer, who tried a lead from a review of the restore in the simulation.
- **How it showed:** Both histories take an append after the same parent, and the one that stands compacts the file's appends. The restore says that the other's append can't be taken in, and needs `--without`, which leaves it uncounted.
- **Cause:** An append needs a receipt that ends at its parent, and compaction leaves only the run's end.
- **Fix:** A restored append is compared with a compacted run that goes past its parent, and is taken if they share all the packets before it.
- **Cost:** None. If that run has expired, they can't be compared, and the restore still names the append.
- **Test:** `test_an_append_is_taken_in_though_the_other_history_has_compacted_past_its_parent`, in `tests/simulation/test_restored_appends.py`.
