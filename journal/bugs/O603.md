# O603: While a node is silent, `archive --from` succeeds and leaves a day unreadable

- **Found by** an independent tester of the operator's tools. Release 0.7.0 couldn't mend a day at all.
- **How it showed:** A day without captures loses two copies of a tile, and the node with the third is dead. Its readers fail. `archive DAY --from` exits 0 with "The cluster had 1 day already", and they still fail. It doesn't say that the node must first be started, drained or given up on.
- **Promise:** docs/archive.md says that `--from` mends a day "as long as each blob is left in the cluster or in the archive".
- **Cause:** `Archiving._held` in `control/calls/archiving.py` sets `is_lost` only once an audit has found the loss, and a silent node's copies count as present. By the code, the same happens while an audit is owed.
- **Suggested fix:** Before saying that the cluster has a day, have the nodes show its matrix, as `ExpiredFiles` does. If they can't, mend it, or fail and name the silent nodes.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o603_mending_succeeds_without_mending_while_a_node_is_silent.py`.
