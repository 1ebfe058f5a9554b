# O142: while a new control node coordinates in a grow, no node with the earlier file can join

- **Found by** an independent tester of the operator's tools.
- **Promise:** A cluster grows "while the cluster runs", and a restore is refused only for nodes that are absent or have new or old disks (docs/operations.md).
- **How it showed:** Between steps 2 and 3 of a grow, the coordinator fails over to a new control node. A node that is silent for `give_up_node_s` then never comes back into service, whether it was paused or is started again. If the catalog is lost in that stretch, a new control node usually coordinates the empty one. The restore then says that "5 of the cluster's 7 nodes are absent", though all run, and advises `--without 5`.
- **Cause:** `_stay_joined` in `node/follower.py` asks only the control nodes of its own file, and `Election.answer` in `control/election.py` refuses a join without passing it on or naming the coordinator. The coordinator calls no node that it doesn't know or has given up on.
- **Fix:** A control node's refusal names the coordinator that it last saw in the catalog or in a heartbeat. A node whose own file lacks that address asks there next.
- **Cost:** One more request for each refusal, and only while the files differ.
- **Test:** `test_nodes_with_the_earlier_file_join_a_coordinator_that_a_grow_has_added`, in `tests/simulation/test_membership.py`. The tester's script passes.
