# D10: a suspended machine trusted old tokens, and skipped the catalog's proof

Status: open in part. A pause that a hypervisor hides from every clock is not noticed.

- **Found by** a review against the documents of etcd, POSIX and aiohttp.
- **How it showed:** It wasn't run on a suspended machine.
- **Cause:** The monotonic clock stands still in a suspension.
- **Fix:** The age of a view is measured by `CLOCK_BOOTTIME`. A hypervisor that hides a pause from that clock too still defeats it.
- **No fix is possible for the rest:** Take a node that wakes from such a pause, and one whose last heartbeat really came a moment ago. Their memory and their clocks are the same. The first must refuse the token, and the second must take it. Only a call to the coordinator for every request could tell them apart, and then no reader or upload would outlast a change of coordinator. The first heartbeat ends it, and so does a minute without one.
- **Cost:** None.
- **Test:** `test_the_time_that_a_machine_is_suspended_counts_against_its_tokens`, in `tests/simulation/test_cut_off_nodes.py`. The test after it stops every clock in the simulation, and is expected to fail.
