# G6: one read request took over 1 GiB, and deposed the coordinator

- **Found by** an independent tester of the nodes' guards.
- **How it showed:** 48 MiB of empty lists in an unknown field took a node to 1,329 MiB, and stopped it for 6.6 s.
- **Cause:** A reader could send 64 MiB to any route, and the check for unknown fields builds every value.
- **Fix:** Each route has its own limit, whatever the token, and a JSON body is refused before decoding if it has over 524,288 values. Only an admin's `restore` is exempt from that count.
- **Cost:** None that was measured.
- **Test:** `test_a_call_of_countless_values_is_refused_unbuilt`, in `tests/cluster/test_limits.py`.
