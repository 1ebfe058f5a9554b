# C35: one node's lowered quota, or its disk filled by another program, has published captures deleted early

Status: open. Rank 1, loss.

- **Found by** an independent tester of the fixes to storage.
- **Promise:** No one machine and no lowered quota makes captures go early, and a full disk "stops no more than its node would by being off" (docs/architecture.md). This is [C1](C1.md) and [C13](C13.md) by another way.
- **How it shows:** One of five nodes, with disks at 58%, was started with `disk_bytes` a thousand times too low. Within 20 s all its copies had moved to the others, and `health` said ok. Twelve more files, which would have taken five disks to 72%, then had all 16 captures of the oldest day deleted a week early. The same happens if another program keeps that one disk full. With the node off or failing instead, every capture stays.
- **Cause:** The balancer takes a disk's capacity for what it holds and has free, so it empties such a disk into the others. `crowding.fault` knows of nodes that are silent, failing or being drained, but not of one that has lost its room. The other disks then fill with what are in effect stand-in copies.
- **Suggested fix:** Remember each disk's capacity. While one has lost much of it, let no capture go early and have `health` name it, until an operator drains the node or accepts the new size.
- **Script:** `tests/finds/core/c35_one_quota_expires_captures.py`.
