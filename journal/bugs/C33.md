# C33: the first disk to fill stops a cluster of three for good, since the others then never fill

Status: open. Rank 1, hang.

- **Found by** an independent tester of the fixes to storage.
- **Promise:** "A full cluster can make room" (docs/architecture.md), and `keep_captures_s` holds "while disks have room". docs/placement.md says that most disks must be full, but not that plain use seldom gets there.
- **How it shows:** Plain use, with no fault. Three nodes with equal quotas took small files, and each day was published. One disk reached 87% with the others at 80%, and no file was taken from then on, though three published days could have gone. `health` is critical, but doesn't say why no capture goes. The stop lasts until `keep_captures_s` passes or an operator deletes something. With files of few cells the disks fill evenly, and room is made.
- **Cause:** Leaves have one copy, on the node that counted them, so equal disks fill unevenly, and three nodes have no slot to move. An upload needs all three, but `State._on_beat_end` sets `crowded` only with two full. By the same rule, four nodes stop with two full, and two equal zones with one full. With one full disk `short_of_room` is false too, so replaced snapshots stay, and `kept_though_full` is empty.
- **Suggested fix:** When uploads have stopped, count a disk as full if it is nearly so, such as within one more reserve. That still keeps one machine with a small or foreign-filled disk from costing captures. Have `health` give the reason whenever uploads have stopped.
- **Script:** `tests/finds/core/c33_first_full_disk_stops_uploads.py`.
