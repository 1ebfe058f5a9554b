# G20: one tap's stalled calls took all of a process's connections, and every other token was refused

- **Found by** an independent tester of the fixes to requests and nodes.
- **How it showed:** One token began 4,100 small calls on a node of one core, and sent a byte of each body now and then. Another tap's upload, a reader's call and the admin's `revoke-token` all got 503 from that node.
- **Cause:** Only memory was shared out by token, and a small call takes hardly any. Connections were counted for all tokens together.
- **Fix:** The budget shares out requests under way by the same rule as memory. That holds under any limit on open files, as a least size for each request would not. A body still has no limit on its whole time, since a slow one takes only from its own token's share.
- **Cost:** One token can have 2,688 requests under way in a process, instead of 4,096.
- **Test:** `test_one_token_s_small_stalled_calls_leave_connections_for_others`, in `tests/cluster/test_limits.py`. The tester's script passed unchanged.
