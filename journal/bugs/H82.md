# H82: with one child of a node stalled, its other processes take a token whose revocation has returned

- **Found by** an independent tester of the cluster's core.
- **How it showed:** One child of a worker was paused, and `token revoke` returned. The worker's sound child still answered that token with 200, for up to about a second. It showed with only one of the children, and never with none paused.
- **Cause:** A variant of [H65](H65.md). By reading, the heartbeats' connection ends in the paused child, so the front hears nothing until the coordinator connects again. `Heartbeats.fresh` (`control/heartbeat.py`) waits for one beat, whether or not a node that is up has answered it.
- **Fix:** A revocation waits as the making of a token does (`Heartbeats.tell_all`), until each node has answered a heartbeat that tells of it, or has been silent for 4 s.
- **Cost:** `token revoke` takes up to 4 s just after a node has fallen silent.
- **Test:** `test_a_revocation_waits_for_a_node_that_only_misses_a_heartbeat`, in `tests/simulation/test_cut_off_nodes.py`. The tester's script passes.
