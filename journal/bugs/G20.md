# G20: one tap's stalled calls take all of a process's connections, and every other token is refused

Status: open. Rank 3, hang.

- **Found by** an independent tester of the fixes to requests and nodes.
- **Promise:** Past a limit a caller gets a quick refusal, and other taps notice nothing. With its own token, "a faulty one can't crowd out the rest" ([the API](../../docs/http-api.md#limits)).
- **How it shows:** A token that is bound to one tap begins 4,100 small calls on a node of one core, and sends a byte of each body now and then. Another tap's upload, a reader's call, and the admin's `revoke-token` all get 503 from that node.
- **Cause:** `Door.serving` counts the connections of all tokens together, and closes only idle ones. The budget is by token, but a call of 40 bytes takes only 80 bytes of it. A body has a limit on its silences, and none on its whole time.
- **Suggested fix:** Charge each request some least size, such as the 128 KiB that its connection's buffers take, so that one token's share ends before the connections do. Limit the whole time of a call's body.
- **Script:** `tests/finds/guards/g20_one_token_takes_all_connections.py`.
