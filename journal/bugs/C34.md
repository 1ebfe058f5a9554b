# C34: a move that is under way when the disks fill stops the cluster for good

Status: open. Rank 1, hang.

- **Found by** an independent tester of the fixes to storage.
- **Promise:** "A full cluster can make room" (docs/architecture.md). docs/placement.md says that waiting ends "copies are being moved".
- **How it shows:** Plain use, with no fault. One tap sent small files, and each day was published. With five nodes, and with nine in three zones, uploads stopped while disks were being evened out. For as long as it was watched, 90 s, `health` said "no capture is deleted early: copies are being moved" and "7.4 MB left to move, for about 1 s". It lasts until `keep_captures_s` passes or an operator deletes something. If the tap waits for the moves to end, room is made.
- **Cause:** Uploads take the room that a planned move had counted on. A move may not use the reserve (`Repairer._provide`), so it fails at each audit. `balance.mended` finds no other node with room for the slot, and can't leave it vacant. The old copies stay `surplus`, and for that `crowding.fault` lets no capture go, nor any replaced version.
- **Suggested fix:** Count as passing only the surplus whose new copies exist or have room, or give a stuck slot back to the node that still holds its copies.
- **Script:** `tests/finds/core/c34_stuck_move_keeps_cluster_full.py`.
