# O201: a restore passes for whole although the three disks that held the journal's end are old or empty

Status: fixed. Rank 2, loss that is not reported.

- **Found by** an independent tester of the operator's tools.
- **Promise:** "The restore is refused unless it can show that the journal is whole" (docs/operations.md), and no incomplete matrix is published as complete (B5).
- **How it showed:** Three of five nodes are off. A new worker joins the two control nodes that are left, and a file is acknowledged. Those two go back to images, and the worker loses its disk. The old catalog serves, and the worker joins it. The other nodes return. `cluster restore` prints "Restored." and exits 0. The day is published with 500 of 1,000 packets and no note, and `health` says ok. The file went with three disks, so nothing could save it, but nobody is told. 57bde9bf refuses this restore and asks for `--without 4`. So does this commit, if the other workers stay up until the new one has joined.
- **Cause:** `_survey` in `control/recovery.py` took a node for a stranger if the lost history, as far as it was found, didn't list it. But its join may be in the very end that is missing. `absence` then counted only two bad disks.
  The gap itself is older: 57bde9bf accepts this restore too, with the same silent loss, if the worker never returns, since no record then names it.
- **Fix:** A copy of the journal counts only on a node that the journal already names as in service, so a restore can name every node that the journal's end relies on. See [who-counts](../who-counts.md).
- **Cost:** The cluster above acknowledges nothing until an absent node is started, replaced or drained. It acknowledged nothing before the new worker came, either.
- **Test:** `test_a_restore_misses_nothing_that_was_acknowledged_with_a_newcomer` and the one after it, in `tests/simulation/test_journal_gaps.py`.
