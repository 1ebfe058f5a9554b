# O41: a lone control node served an old catalog without hearing another node

- **Found by** an independent tester of the operator's tools.
- **How it showed:** It came back on an old image before its three workers, and answered a revoked token.
- **Cause:** A small cluster waited for its control nodes, which was only the coordinator.
- **Fix:** With one control node, it waits for all its nodes.
- **Cost:** Such a cluster needs `--without` to restart beside a worker that has just died.
- **Test:** `test_a_lone_control_node_is_not_its_own_witness`, in `tests/simulation/test_absent_witnesses.py`.
