# C21: After a disk's passing outage, its copies stay missing until the node restarts

Status: open. Rank 2, promise.

An independent tester of the cluster's core found it.

- Promise: CORE-9 and OPS-9. A missing copy is made again. The bug leads to loss, since the data stays a copy short.
- Shows: one of three disks failed all reads, writes and renames for 10 s, as a network volume does, and was then sound. Half a minute and 15 audits later, 9 copies of the day were still missing.
  `health` said that they "are being made again (0.9 MB left to move, for about 1 s)". By the code, the day is never seen at full redundancy, so its captures never expire and `delete --captures` waits.
- Cause: `Blobs.verify` (`store/blobs.py`) puts a blob that it can't move to the quarantine in `_condemned`, which hides it from every inventory. Only a new write of the blob takes it out again.
  Each audit orders a repair, but `Repairer._provide` (`node/repair.py`) first verifies the blob, finds it sound, and so writes nothing. The scrub doesn't come to it either, since it goes by the inventory.
  Putting more kinds of unreadable blob in `_condemned`, as is suggested for C15, would make this more common.
- Suggested fix: have `verify` take a blob that passes out of `_condemned`, in every process of the node, and have the scrub try those blobs too.
- Script: `tests/finds/core/c21_passing_outage_never_repaired.py`, 55 s, with a C compiler. It showed in 3 runs of 3, and the control gave 0.
