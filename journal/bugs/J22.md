# J22: A node's memory passed its limit under `stats --window`

Status: fixed, if it had the cause below. The run on 120 nodes has not been repeated.

- Found by: a review of the project's own records.
- How it showed: In one run on 120 nodes, a node that had 998 MiB before the command peaked at 1,492 MiB, for a limit of 1 GiB. Later, a flood of IPv6 took six nodes of six past 1 GiB in every run.
- Cause: A block was sized by packets. One of IPv6 took 562 MiB, and a core runs two. A trial with one node's ordinary traffic had peaked at only 379 MiB.
- Fix: Blocks are sized by bytes, and a lead holds little ([window-order](../window-order.md)). The six nodes peak at 570 MiB.
- Test: `tests/kept/test_memory.py`.
