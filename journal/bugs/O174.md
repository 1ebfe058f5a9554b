# O174: an old catalog deletes the journal that a lost history rests on, if drained nodes hold that history

Rank 3, promise. It is what the fix of [O130](O130.md) leaves, and no side effect.

- **Found by** an independent tester of the operator's tools.
- **Promise:** The restore "returns to the history that was lost", and a drained machine "goes back into service if it is started again" (docs/operations.md).
- **How it showed:** Three workers are drained, and later started again. Two control nodes go back to images from before that, and the old catalog serves until it has a checkpoint. The workers return. The restore finds a gap, and needs `--without`, which marks every day for good. No capture was lost. With new workers in their place the restore is whole.
- **Cause:** `forkable` in `control/state.py` doesn't wait for drained nodes, and `_join` in `control/coordinator.py` asks for a checkpoint only if the id is new.
- **Fix:** A drained node's join asks for a checkpoint too.
- **Cost:** One checkpoint. The seconds before it is written stay open, as [O130](O130.md).
- **Test:** `test_an_old_catalogs_checkpoint_leaves_no_gap_in_a_history_that_only_later_nodes_know`, in `tests/simulation/test_journal_gaps.py`. The tester's script passes.
