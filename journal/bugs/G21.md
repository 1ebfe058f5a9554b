# G21: four taps' stalled uploads took all of a process's budget

- **Found by** an independent tester of the fixes to requests and nodes.
- **How it showed:** Four tokens in turn began 45 uploads each on one node, and stalled. A fifth tap, with nothing under way, was refused a file, in a message that blamed its own token.
- **Cause:** Each token leaves only a quarter of what it found free, so the fourth left less than one whole file. The same went for connections ([G20](G20.md)).
- **Fix:** A token that would hold no more than one whole file, or one connection, may draw on a reserve. It has room for 40 files, and is an eighth of the connections. A token with nothing under way is told that others fill the node.
- **Cost:** Requests may take 280 MiB more of a process, if 40 tokens each send it a file when it is full. Until the stalled requests end, a tap has only one request at a time there.
- **Test:** `test_several_tokens_stalled_requests_leave_room_for_another_s_file`, in `tests/cluster/test_limits.py`. The tester's script passed unchanged.
