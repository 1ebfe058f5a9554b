# D10: a suspended machine trusted old tokens, and skipped the catalog's proof

Status: open in part. A pause that a hypervisor hides from every clock is not noticed. That has no test, since it takes control of a hypervisor.

- **Found by** a review against the documents of etcd, POSIX and aiohttp.
- **How it showed:** It wasn't run on a suspended machine.
- **Cause:** The monotonic clock stands still in a suspension.
- **Fix:** The age of a view is measured by `CLOCK_BOOTTIME`. A hypervisor that hides a pause from that clock too still defeats it.
- **Cost:** None.
- **Test:** `test_the_time_that_a_machine_is_suspended_counts_against_its_tokens`, in `tests/simulation/test_cut_off_nodes.py`.
