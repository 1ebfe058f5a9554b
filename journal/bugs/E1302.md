# E1302: a worker that loses its link to the coordinator holds an upload for 30 s

Status: open. Its test is expected to fail.

- **Found by** an independent tester, on `c5a8843d`.
- **How it shows:** The link is cut both ways just as an upload ends on that worker. `send` takes 32 s, and then succeeds through another node. Nothing is lost.
- **Cause:** The worker looks for a way round only when a heartbeat comes, and it gets none. It can't tell that from a change of coordinator, for which it waits 20 s after its first failure.
- **Why it is open:** If it looked without heartbeats, every node with a call under way would ping through three others at each change of coordinator. That is the busiest moment of a large cluster, and we couldn't measure it there. No fix was built.
- **Test:** `test_an_upload_on_a_worker_that_has_lost_its_link_to_the_coordinator_ends_soon` in `tests/simulation/test_detours.py`.
