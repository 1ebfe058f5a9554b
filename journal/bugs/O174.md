# O174: an old catalog deletes the journal that a lost history rests on, if drained nodes hold that history

Status: open. Rank 3, promise. It is what the fix of [O130](O130.md) leaves, and no side effect.

- **Found by** an independent tester of the operator's tools.
- **Promise:** The restore "returns to the history that was lost", and a drained machine "goes back into service if it is started again" (docs/operations.md).
- **How it showed:** Three workers are drained, and later started again. Two control nodes go back to images from before that, and the old catalog serves until it has a checkpoint. The workers return. The restore finds a gap, and needs `--without`, which marks every day for good. No capture was lost. With new workers in their place the restore is whole.
- **Cause:** `forkable` in `control/state.py` doesn't wait for drained nodes, and `_join` in `control/coordinator.py` asks for a checkpoint only if the id is new.
- **Fix:** None yet. Ask for a checkpoint also when a drained node joins.
- **Test:** `tests/finds/operator/o174_history_on_nodes_that_had_been_drained.py`. Its `--soon` cuts the power within the 5 s that O130 names. Two of three runs then needed `--without` too, though for the journal's end and not for a gap.
