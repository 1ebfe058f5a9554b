# C30: a file of several pieces stops a nearly full cluster for good, since no capture goes early for it

Status: open. Rank 1, hang.

- **Found by** an independent tester of the fixes to storage.
- **Promise:** "A full cluster can make room" (docs/architecture.md), and the oldest published captures go when most disks stay too full for an upload (docs/operations.md).
- **How it shows:** Plain use, with no fault. Three nodes of 300 MB took a file of 20 MB after another, and each day was published. The thirteenth was refused until `send` gave up, though four published days could have gone. `health` said "no capture is deleted early: garbage goes first". Each further try ends the same way, until `keep_captures_s` passes or an operator deletes something. Six nodes do the same with a file of several stripes. The same bytes in files of one piece are taken after 15 s.
- **Cause:** Each shard needs the whole reserve free to start (`Storage._check_claim`), so the first pieces of a file take the disks past the mark, and the rest are refused. `Auditor.audit_sections` counts the pieces of that open upload as litter. Without them the disks would have room, so `Janitor._why_captures_stay` waits for the garbage. When the sender gives up they go, and the disks are no longer full. So the disks never stay full without litter. Only a file whose last shards cross the mark on most disks gets past this.
- **Suggested fix:** Count only blobs of aborted owners as garbage, and treat an upload that is waiting for room as a need for room. Or let an upload that has begun use half of the reserve for all its shards.
- **Script:** `tests/finds/core/c30_large_file_never_makes_room.py`.
