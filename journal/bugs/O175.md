# O175: after a power cut, a control node that missed a replacement makes no majority with the new machine

Rank 3, hang. It is what the fix of [O163](O163.md) leaves, and no side effect.

- **Found by** an independent tester of the operator's tools.
- **Promise:** If a majority is back, "the catalog goes on after 15 s" (docs/operations.md).
- **How it showed:** One of five control nodes is off while another is replaced at a new address. There are no workers. The power fails before the new file has been given out, and 8 s after the new machine serves. The absent node returns with the new machine and one other, and never starts etcd. Its log names the old address. If it was on until the power cut, the cluster serves.
- **Cause:** `advert` in `etcd/member.py` believes a new address only if the node's own folder or an onlooker lists it. Another member's later list, which `replaced` in `etcd/gate.py` does believe, isn't used.
- **Fix:** A waiting member takes the latest list that another of its founding advertises, by the rule for an onlooker's (`with_newest_list`).
- **Cost:** None.
- **Test:** `test_a_member_that_missed_a_replacement_makes_a_majority_with_the_new_machine`, in `tests/ops/test_etcd_membership.py`. The tester's script passes.
