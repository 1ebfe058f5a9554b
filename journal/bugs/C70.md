# C70: the migration deleted captures early with a node absent, or a quota too low

- **Found by** an independent tester of the fixes to storage, by reading. The test then showed it.
- **How it showed:** Three full nodes of four, or three with a quota below what they held, went on by letting published captures go.
- **Cause:** The migration asked only whether the disks were full, and not why.
- **Fix:** It makes the janitor's checks for a machine that isn't in its place, and for disks without a free byte.
- **Cost:** Such a migration waits until the node is started or drained, or the quota is raised, and `health` says so.
- **Test:** `test_disks_that_are_full_with_a_node_absent_or_a_quota_too_low_cost_no_capture`, in `tests/releases/test_edges.py`.
