# J77: `delete --give-up` deleted a day that a silent node's return would have published

- **Found by** an independent review of the tests, with seed 70162 of the tier `drafts`.
- **How it showed:** A capture had lost too many shards, and its leaves were on a node that was off but not given up on. The day was deleted with five acknowledged captures, a second before that node came back.
- **Cause:** An audit hopes for copies on a silent node, but doesn't look at leaves. A round needs only the leaves.
- **Fix:** The day is not given up while each capture that it lacks has leaves on such a node. The refusal names the node.
- **Cost:** The operator must start or drain that node first, even if other leaves are gone too.
- **Test:** `test_a_day_is_not_given_up_while_a_silent_node_has_the_leaves_of_its_lost_capture`, in `tests/simulation/test_present_state.py`. It was shown only in the simulation.
