# H11: a `cluster drain` that a partition held up drained a node that was back in service

- **Found by** an independent tester who checked recorded histories under partitions.
- **How it showed:** The node was `draining` again, with nobody waiting for it.
- **Cause:** No call said when it was made, so the coordinator carried out one that had been held up as if it were new.
- **Fix:** Every change has a [stamp](../late-calls.md), and the coordinator keeps what it has decided.
- **Cost:** One more round trip and one more commit for each such call.
- **Test:** `test_a_late_drain_leaves_a_node_that_is_back_in_service`, in `tests/calls/test_held_between_nodes.py`.
