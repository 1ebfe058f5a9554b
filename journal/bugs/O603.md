# O603: While a node is silent, `archive --from` succeeds and leaves a day unreadable

- **Found by** an independent tester of the operator's tools. Release 0.7.0 couldn't mend a day at all.
- **How it showed:** A day without captures loses two copies of a tile, and the node with the third is dead. Its readers fail. `archive DAY --from` exits 0 with "The cluster had 1 day already", and they still fail. It doesn't say that the node must first be started, drained or given up on.
- **Promise:** docs/archive.md says that `--from` mends a day "as long as each blob is left in the cluster or in the archive".
- **Cause:** `Archiving._held` in `control/calls/archiving.py` sets `is_lost` only once an audit has found the loss, and a silent node's copies count as present. By the code, the same happens while an audit is owed.
- **Fix:** Before `--from` says that the cluster has a day, the nodes that are up must show each blob of its packets' matrix (`require-matrix`). Otherwise it fails, and says to start or drain the silent nodes. It doesn't mend yet, since they may return.
- **Cost:** One such listing for each day that the cluster has already.
- **Test:** `test_a_day_whose_last_copy_of_a_tile_is_on_a_silent_node_is_not_said_to_be_there` in `tests/site/test_archive_damage.py`.
