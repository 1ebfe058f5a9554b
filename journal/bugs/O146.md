# O146: a control machine that was replaced counts towards a cold start, and the catalog goes backwards

- **Found by** an independent tester of the operator's tools. It is a variant of [O163](O163.md).
- **Promise:** An old disk "doesn't count towards that majority" if the workers are started together (docs/operations.md), and "a replaced machine that returns is not believed" ([O163](O163.md)).
- **How it showed:** A control machine is replaced at a new address, and the other nodes still have the old file. One control node misses some commits. After a power cut, that one and the replaced machine start, with every worker. They start etcd, and the cluster halts since "the catalog has gone backwards". If the replacement has the same address, the old disk is refused.
  It is worse if the other two had made a partial start of their own before. Once they return, the members' copies seem to differ for good: each later pause of the coordinator halted the cluster again, in spite of restores. No capture was lost, and no answer was wrong.
- **Cause:** `Members.adverts` in `etcd/members.py` asks the address in the node's file, and `_pass_gate` counts the answer, though the folder's `peer_urls` no longer list that address. Members and onlookers with the old file never hear the replacement's revision, so the old disk doesn't look old. Both sides then count one partial start, so `_prepare_folder` sets neither's folder aside.
- **Fix:** There are two rules, in `etcd/gate.py`.
  A member doesn't count if etcd's list, at a later revision than its folder has, lacks its address. Other members and onlookers bring such lists. A list without a revision wouldn't do, since an old one would shut the replacement out.
  Each partial start gets a random name, on which the members agree through a key in etcd. A member keeps its folder at a join only if it has the same count and names. Members with different names never start cold together, and one that missed a partial start ranks behind those that took part.
  At first the leader gave the name, and adverts spread it. But a leader that is stopped hands over, so two named one start, and the members waited as rivals for good.
- **Cost:** A member fetches a new copy if it stopped within a second of a partial start. So does one whose cluster made a partial start under 0.5.0, until an upgraded member has named that. Two rivals with no third folder wait for an operator.
- **Variant:** A member that missed a partial start, and holds lost commits, is [O173](O173.md).
- **Test:** `test_a_replaced_machine_that_returns_after_a_power_cut_makes_no_majority` in `tests/ops/test_etcd_membership.py`, `test_two_majorities_that_each_went_on_alone_are_not_taken_for_one_history` in `tests/ops/test_etcd_member.py`, and the gate's cases in `test_etcd_gate.py` and `test_onlookers.py`. The tester's scripts pass.
