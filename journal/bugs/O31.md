# O31: during a grow that promoted workers, a node exited over its secret

- **Found by** an independent tester of the operator's tools.
- **How it showed:** 9 of 30 starts ended with "a control node refuses its secret".
- **Cause:** A worker had no route for a join, and its last route answered the secret with 403. One 403 ended a node.
- **Fix:** A worker puts a join off. A node exits only when most of the other control nodes refuse its secret.
- **Cost:** With most control nodes off, a node with a wrong secret warns and waits.
- **Test:** `test_workers_that_a_grow_names_as_control_nodes_put_a_join_off` and `test_a_node_stops_only_if_most_control_nodes_refuse_its_secret`, in `tests/simulation/test_membership.py`.
- **Script:** It was rerun with `cluster found` after `cluster init`, and is otherwise unchanged.
