# C522: After a few stalls, a takeover comes so late that the cluster waits for dead nodes

- **Found by** an independent tester of the fixes to control nodes, keys and overload. It came with the fix of [J17](J17.md).
- **How it showed:** Five machines run six nodes. The coordinator stalls six times, for 1.4 to 10 s. Then its machine dies, and so does the one with two workers. A standby takes over after about 12 s, and answers nothing until those nodes return. The only other way on is `cluster restore --without 3`, which marks every day. Without the stalls, the cluster goes on.
- **Promise:** docs/architecture.md says that service goes on while most control nodes are up, and that uploads need only three nodes.
- **Cause:** A standby that has followed nobody for 12 s must prove the catalog. `_stale_s` in `control/election.py` waits that long if the proof can do without the coordinator and the nodes that its last heartbeat called down. Nodes that die with the coordinator are not among those.
- **Fix:** The proof guards against etcd having gone on without its best member, which takes 15 s without a catalog. So a standby that has gone on reading the head, with no gap of 12 s, needs none for the 20 s of its longest wait.
- **Cost:** None.
- **Test:** `test_a_patient_standby_needs_none_of_the_nodes_that_died_with_the_coordinator` in `tests/simulation/test_starved_coordinator.py`.
