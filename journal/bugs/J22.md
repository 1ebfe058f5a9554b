# J22: A node's memory passed its limit under `stats --window`

Status: open. Rank 3. It has not been reproduced, so it has no test.

- Found by: a review of the project's own records.
- How it showed: In one run on 120 nodes, a node that had 998 MiB before the command peaked at 1,492 MiB, for a limit of 1 GiB.
- Cause: Unknown. That run came before nodes gave freed memory back, and most of a large node was then holes in its heap.
- Tried: One node on one core, with 30 million packets of one tap. Windows of 2^17 to 2^24 with `--degrees` peaked at 343 MiB, and four such commands at once at 379 MiB. The run on 120 nodes has not been repeated.
