# G5: stalled requests without a token filled a node's memory

- **Found by** an independent tester of the nodes' guards.
- **How it showed:** 450 heads of 1 MB that never ended took a node to 1,129 MiB, for good.
- **Cause:** A head could have 128 lines of 8 kB and take any time, and connections had no limit.
- **Fix:** A head has at most 32 headers of 1 kB. A connection has 30 s to show a token, and a process keeps 2,048 that haven't ([limits](../limits.md)).
- **Cost:** A proxy that adds a header of over 1 kB gets status 400.
- **Test:** `test_stalled_heads_take_little_memory` and `test_a_head_or_a_body_that_stands_still_is_given_up`, in `tests/cluster/test_limits.py`.
