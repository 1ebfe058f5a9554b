# H27: a worker that could call all but the coordinator held uploads up for a minute

- **Found by** an independent tester of the fixes to requests and nodes.
- **How it showed:** The coordinator lost what one worker of five nodes sent to its port. Up to 7 of 24 files then waited for over 40 s, every call to that worker got 503, and `health` said ok.
- **Cause:** A ping to any other node cleared the worker of being mute, and a standby takes over only for a majority. The worker knew only the direct way to the coordinator.
- **Fix:** It calls the coordinator through another node until the direct way works again, and `health` warns with `mute-node`. See [the design](../one-way-links.md#a-worker).
- **Cost:** A call that was under way when the link failed still waits 10 s. A call to the coordinator that has no answer after 3 s causes a ping. The nodes have a new call, `PassOn`, and a new field in their reports.
- **Test:** `test_a_node_that_can_call_all_but_the_coordinator_goes_through_another_and_is_named`, in `tests/simulation/test_one_way_links.py`. The tester's script passed unchanged.
