# H14: a paused node that was cut off took a revoked token for a further minute

- **Found by** an independent tester who checked recorded histories under partitions.
- **How it showed:** It answered the token from 70 s to 130 s after the revocation.
- **Cause:** The minute ran from when a heartbeat was read, and one had waited in the socket.
- **Fix:** Each echo has its node's time, and the next heartbeat returns it. [The minute runs from then](../one-way-links.md#how-old-a-view-is). A heartbeat that a later one has overtaken is refused.
- **Cost:** Nine bytes in each echo and heartbeat. A node that was cut off for over a minute serves one heartbeat later.
- **Test:** `test_a_heartbeat_that_waited_for_a_paused_node_makes_no_old_token_good` and `test_a_heartbeat_that_a_later_one_has_overtaken_brings_no_token_back`, in `tests/simulation/test_cut_off_nodes.py`.
- **Script:** It was rerun with `cluster found` after `cluster init`, and is otherwise unchanged.
