# G11: idle connections used up a node's descriptors, and the node exited

- **Found by** an independent tester of the nodes' guards.
- **How it showed:** 4,300 plain TCP connections ended a node that could open 4,096 files.
- **Cause:** Nothing limited connections, and two routines that read `/proc` took a failure for fatal.
- **Fix:** Connections with and without a user's token each get at most a quarter of the descriptors, and the oldest idle one gives way ([limits](../limits.md)). Both routines pass over a failed look.
- **Cost:** A node of one core duplicates each new connection's descriptor, as a larger one already did. A client may find its idle connection closed.
- **Test:** `test_connections_without_a_token_leave_descriptors_for_others`, `test_clients_that_are_idle_give_way_and_those_that_are_not_stay` and `test_a_node_outlasts_a_time_without_descriptors`, in `tests/cluster/test_limits.py`.
