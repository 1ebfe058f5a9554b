# T63: a plain request that waited in a paused node was carried out after a deletion

- **Found by** reading the fix of [H24](H24.md), and then shown on real nodes.
- **How it showed:** A node was paused after a client's handshake. The client sent a file or a sign-off with no stamp, and its day was deleted. When the node went on, the file was counted in the day's next life. If the client had closed the connection, and the node heard of that, nothing happened.
- **Cause:** A node dates such a request when it reads it.
- **Fix:** Each process notices when it has stood still for 3 s. On a connection from before then, its next whole file or unstamped change gets status 503 (`require_timely` in `server/door.py`).
- **Not covered:** A request that the network itself holds up looks new. Only a stamp can show otherwise.
- **Cost:** After a pause, one request on each older connection must be repeated.
- **Test:** `test_a_plain_request_that_waited_in_a_paused_node_does_nothing`, in `tests/calls/test_late_calls.py`.
