# O201: a restore passes for whole although the three disks that held the journal's end are old or empty

Status: open if the worker never returns, and fixed if it does. Rank 2, loss that is not reported. The fixed case was a side effect of a fix of [O176](O176.md).

- **Found by** an independent tester of the operator's tools.
- **Promise:** "The restore is refused unless it can show that the journal is whole" (docs/operations.md), and no incomplete matrix is published as complete (B5).
- **How it showed:** Three of five nodes are off. A new worker joins the two control nodes that are left, and a file is acknowledged. Those two go back to images, and the worker loses its disk. The old catalog serves, and the worker joins it. The other nodes return. `cluster restore` prints "Restored." and exits 0. The day is published with 500 of 1,000 packets and no note, and `health` says ok. The file went with three disks, so nothing could save it, but nobody is told. 57bde9bf refuses this restore and asks for `--without 4`. So does this commit, if the other workers stay up until the new one has joined.
- **Cause:** `_survey` in `control/recovery.py` took a node for a stranger if the lost history, as far as it was found, didn't list it. But its join may be in the very end that is missing. `absence` then counted only two bad disks.
  The gap itself is older: 57bde9bf accepts this restore too, with the same silent loss, if the worker never returns, since no record then names it.
- **Fix:** The fix of O176 is undone, since that refusal was only needless. The two cases look alike from the disks: two old ones, and a new one that the lost history doesn't list.
- **Cost:** O176 is open again.
- **Not covered:** The worker that never returns. What is left is then just what two old control disks leave if no node had joined. So a rule that refuses in doubt would have to count an unknown third disk in every restore. It would refuse those with two bad disks, which are promised to be whole, and `--without` would mark all their days. To close the gap, a node's join would have to be journalled on three earlier members before the node takes any journal. That changes who may write, and would stop this very cluster, which has only two of them up.
- **Test:** `test_a_wiped_node_whose_join_was_lost_with_the_journals_end_is_a_bad_disk`, in `tests/simulation/test_journal_gaps.py`. Its case with no return is expected to fail. The tester's script passes.
