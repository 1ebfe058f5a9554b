# C231: `cluster drain` lets a node go whose unreadable copy is the last

Status: fixed. Rank 3.

- **Found by** an independent tester of the cluster's core.
- **Promise:** `cluster drain` "returns when its copies are elsewhere" (docs/operations.md, OPS-11). A copy that can't be read may be sound (docs/placement.md).
- **How it showed:** A running node could not open its copy of a capture, as with a wrong owner, and the other two copies were removed. `health` named the loss, and said to check that node's disk. Its drain then said within seconds that it "can be switched off", though it had the only copy. With the right to read restored, such copies were sound and healed their days. With a readable copy, it was copied to three other nodes.
  It takes three faults, `health` stays critical, and nothing is deleted. The capture is lost only if the operator then discards the disk.
- **Cause:** `Audit.add` drops a copy of size 0 from `have`, so it is no surplus, and `audit_groups` takes the node out of `leaving`. It is no side effect of the fix of [C200](C200.md): the commit before it does the same.
- **Fix:** A node stays in `leaving` while it lists a blob that no node can read, or can't look whether it has one. If it has any part of something lost, readable or not, its drain fails after 15 s and names the day. See [unknown-answers](../unknown-answers.md).
- **Test:** `test_a_drain_lets_no_node_go_whose_unreadable_copy_is_the_last`, in `tests/placement/test_room_for_repairs.py`.
