# O140: after a power cut in a grow, three of four members don't start the catalog

- **Found by** an independent tester of the operator's tools. It is a variant of [O89](O89.md).
- **Promise:** "After a power cut in the middle of one, any majority restarts the catalog" (CHANGELOG.md).
- **How it showed:** Of the two new control nodes, only the second has been started, so four members vote. Every machine loses power, and one of the first three stays off. The other three don't start the catalog in 100 s. If it is the first new one that votes, they do.
- **Cause:** A folder records only how many members vote. `_pass_gate` in `etcd/member.py` asks the first so many of the list, so it waits for the fourth, which has no vote, and never asks the fifth.
- **Fix:** A folder counts the members up to the last one that votes. The first three then see the same five places as the new machine does, and three of five are needed just as three of four are.
- **Cost:** None.
- **Test:** `test_a_majority_restarts_if_only_the_second_machine_of_a_grow_has_a_vote`, in `tests/ops/test_etcd_membership.py`. The tester's script passes.
