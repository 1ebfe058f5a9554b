# O146: a control machine that was replaced counts towards a cold start, and the catalog goes backwards

- **Found by** an independent tester of the operator's tools. It is a variant of [O163](O163.md).
- **Promise:** An old disk "doesn't count towards that majority" if the workers are started together (docs/operations.md), and "a replaced machine that returns is not believed" ([O163](O163.md)).
- **How it showed:** A control machine is replaced at a new address, and the other nodes still have the old file. One control node misses some commits. After a power cut, that one and the replaced machine start, with every worker. They start etcd, and the cluster halts since "the catalog has gone backwards". A restore brings everything back. If the replacement has the same address, the old disk is refused.
  In a longer run, the other two control nodes had made a partial start of their own. When they returned, two nodes began term 4, so the members' copies seem to have diverged.
- **Cause:** `Members.adverts` in `etcd/members.py` asks the address in the node's file, and `_pass_gate` counts the answer, though the folder's `peer_urls` no longer list that address. Members and onlookers with the old file never hear the replacement's revision, so the old disk doesn't look old.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o146_replaced_machine_returns_at_a_cold_start.py`.
