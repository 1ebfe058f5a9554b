# O701: While a node is silent, `archive --from` succeeds and leaves a day's bytes or services unreadable

- **Found by** an independent tester of the operator's tools. It is what the fix of [O603](O603.md) leaves.
- **How it showed:** A day without captures loses two copies of a tile of its bytes or services, and the node with the third is dead. `archive DAY --from` exits 0 with "The cluster had 1 day already", and `verify` still fails. The same happened for 18 s after such a tile was lost on all nodes, until an audit had found the loss.
- **Promise:** docs/archive.md says that `--from` "brings back bytes and services that the cluster can't count again", and that it fails while a silent node may still have the tiles.
- **Cause:** `Archiving.require_matrix` in `control/calls/archiving.py` asks only for the blobs of the packets' manifest.
- **Fix:** It asks for the blobs of the bytes and services too.
- **Cost:** Two more listings for each day that the cluster has already. `--from` also fails for the short time in which the cluster counts lost bytes again.
- **Test:** The second case of `test_a_day_whose_last_copy_of_a_tile_is_on_a_silent_node_is_not_said_to_be_there` in `tests/site/test_archive_damage.py`.
