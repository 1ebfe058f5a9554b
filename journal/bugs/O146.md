# O146: a control machine that was replaced counts towards a cold start, and the catalog goes backwards

- **Found by** an independent tester of the operator's tools. It is a variant of [O163](O163.md).
- **Promise:** An old disk "doesn't count towards that majority" if the workers are started together (docs/operations.md), and "a replaced machine that returns is not believed" ([O163](O163.md)).
- **How it showed:** A control machine is replaced at a new address, and the other nodes still have the old file. One control node misses some commits. After a power cut, that one and the replaced machine start, with every worker. They start etcd, and the cluster halts since "the catalog has gone backwards". If the replacement has the same address, the old disk is refused.
  It is worse if the other two had made a partial start of their own before. Once they return, the members' copies seem to differ for good: each later pause of the coordinator halted the cluster again, in spite of restores. No capture was lost, and no answer was wrong.
- **Cause:** `Members.adverts` in `etcd/members.py` asks the address in the node's file, and `_pass_gate` counts the answer, though the folder's `peer_urls` no longer list that address. Members and onlookers with the old file never hear the replacement's revision, so the old disk doesn't look old. Both sides then count one partial start, so `_prepare_folder` sets neither's folder aside.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o146_replaced_machine_returns_at_a_cold_start.py`.
