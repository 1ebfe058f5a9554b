# C29: Compacted appends are deleted though the upload that replaces them is lost

Status: open. Rank 2, loss.

An independent tester of the cluster's core found it, from an earlier tester's lead.

- Promise: B1, CORE-9 and CORE-11. An acknowledged capture is kept until its day is published, and a copy goes only after the rest are checked.
  It takes the loss of all three new copies, which is more than CORE-1 allows for. But no copy that was acknowledged is harmed: the cluster deletes those itself.
- Shows: the three copies of a compaction's upload were removed in the seconds before a round listed it. The round committed. After `keep_snapshots_s` the appends were deleted from every disk, and `rebuild` found no copy of the file. The day was not yet published.
- Cause: `Compactor.take` (`control/compactor.py`) checks only that the upload's id isn't aborted, though the upload may be a minute old and no audit covers it until it is listed. `DayIndex.release` (`store/index.py`) then lets the appends go by the clock alone, and a new coordinator does so at once.
- Suggested fix: ask the holders for the upload's blobs just before the commit, and drop the compaction if any is missing. Let the appends go only after an audit has seen their replacement with all its copies.
- Script: `tests/finds/core/c29_compaction_deletes_only_copies.py`, 75 s, of which 30 are the wait for the compaction. It showed in 3 runs of 3, and the control gave 0.
