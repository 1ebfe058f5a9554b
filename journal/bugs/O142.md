# O142: while a new control node coordinates in a grow, no node with the earlier file can join

Status: open.

- **Found by** an independent tester of the operator's tools.
- **Promise:** A cluster grows "while the cluster runs", and a restore is refused only for nodes that are absent or have new or old disks (docs/operations.md).
- **How it showed:** Between steps 2 and 3 of a grow, the coordinator fails over to a new control node. A node that is silent for `give_up_node_s` then never comes back into service, whether it was paused or is started again. If the catalog is lost in that stretch, a new control node usually coordinates the empty one. The restore then says that "5 of the cluster's 7 nodes are absent", though all run, and advises `--without 5`.
- **Cause:** `_stay_joined` in `node/follower.py` asks only the control nodes of its own file, and `Election.answer` in `control/election.py` refuses a join without passing it on or naming the coordinator. The coordinator calls no node that it doesn't know or has given up on.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o142_new_control_node_coordinates_during_a_grow.py`, also with `--lost`.
