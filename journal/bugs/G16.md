# G16: stalled bodies of calls filled a node's memory

- **Found by** an independent tester of the nodes' guards.
- **How it showed:** Twenty scans of 64 MiB that lacked their last byte took a node to 1,375 MiB, for good.
- **Cause:** Each body had a limit, but neither their sum nor their time had one.
- **Fix:** A body takes its announced size from the process's budget before it is read, and is given up after 30 s of silence ([limits](../limits.md)).
- **Cost:** A token that has over 144 MiB of calls under way at one process gets status 503.
- **Test:** `test_one_token_s_stalled_bodies_leave_room_for_others` and `test_a_head_or_a_body_that_stands_still_is_given_up`, in `tests/cluster/test_limits.py`.
