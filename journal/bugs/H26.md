# H26: a node's process that was a second late called a new token unknown

- **Found by** an independent tester of the fixes to requests and nodes.
- **How it showed:** One child of a node stood still for about 2 s during a `create-token`. A request with the new token, sent after that call had returned, got 403 from it.
- **Cause:** The front waits only briefly for its children, and then echoes for the whole node. So the node counted as told ([H16](H16.md)) while the child was still sure of its old list.
- **Fix:** Before it echoes, the front puts a hash of its list of tokens in shared memory. A child whose own list differs answers 503 to a token that it doesn't know.
- **Cost:** For some milliseconds after a token is made or revoked, a wrong token may get 503.
- **Test:** `test_a_child_that_is_late_neither_denies_a_new_token_nor_takes_a_revoked_one`, in `tests/cluster/test_children.py`. The tester's script passed unchanged.
