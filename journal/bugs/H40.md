# H40: one node's refusal of the cluster's secret ended a read that others could serve

- **Found by** a reading of the fixes to requests and nodes. It was shown on a real node's port, but not through a user's command.
- **How it showed:** `first_answer` raised a peer's 403 instead of trying the next holder. A user would have been given that 403, as if for their own token.
- **Cause:** A node with another secret refuses with the status that also means a user's bad token.
- **Fix:** A 403 at a peer's door counts as that peer's absence, for every call between nodes but a join. A 400 still ends the search, since it is about the request, which every holder would refuse.
- **Cost:** None.
- **Test:** `test_a_node_that_has_another_secret_is_passed_over_like_an_absent_one`, in `tests/cluster/test_peers.py`.
