# H16: a node that was cut off refused a new token as unknown

- **Found by** an independent tester who checked recorded histories under partitions.
- **How it showed:** Watchers with a valid token exited, and other commands failed without asking a second node.
- **Cause:** A node answered 403 from a list that could be a minute old.
- **Fix:** It answers 503 unless its list is under 4 s old. `token create` returns only when each node has the token, or has been unheard for that long.
- **Cost:** `token create` takes up to 4 s just after a node has fallen silent. Without a coordinator, a wrong token gets 503.
- **Test:** `test_a_node_that_is_cut_off_does_not_call_a_new_token_unknown`, in `tests/simulation/test_cut_off_nodes.py`.
- **Script:** It was rerun with `cluster found` after `cluster init`, and is otherwise unchanged.
