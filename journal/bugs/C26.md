# C26: With a zone away, a large file that is sent again is never acknowledged

Status: open. Rank 3, hang.

An independent tester of the cluster's core found it.

- Promise: CORE-7, API-3 and SEND-1. Uploads need only three nodes in two zones, and may always be repeated.
- Shows: one of three zones of nine nodes was off. A new file of 10 MB was acknowledged. One that had been acknowledged before was sent again and again until `--timeout`, and `send` exited 1 with "the upload has lost some of its pieces: send it again".
  It is the same if the first upload was made during the outage, and if the zone is paused. So a tap whose acknowledgement was lost, as when that zone fails, is stuck on the file. That ends when the zone returns or is given up on, after five minutes by default.
- Cause: the stored copy isn't whole, so `admit` (`work/intake.py`) requires the new upload to be. `NodePieces.is_whole` (`node/recounting.py`) looks for its shards at `Layout.shard_homes`.
  But a stripe that is written with a zone away has three shards in each other zone, and two of its homes lie in the absent one. So it is never whole.
- Suggested fix: check the new upload's shards on the nodes that took them, which its sealed replies name, and not at their homes.
- Script: `tests/finds/core/c26_resend_fails_with_zone_away.py`, 40 s. It showed in 3 runs of 3, and the control gave 0.
