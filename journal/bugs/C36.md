# C36: whole-file uploads stop before any disk is full, so no room is made, and `health` says ok

Status: open. Rank 2, hang.

- **Found by** an independent tester of the fixes to storage.
- **Promise:** Any node takes a `PUT` (docs/http-api.md), and "a full cluster can make room" (docs/architecture.md).
- **How it shows:** Three disks were 83% full of published captures. A `PUT` of 3 MB got 507 from every node for 40 s, no capture went early, and `health` said ok. A cluster whose taps all use `curl` stays so until `keep_captures_s` passes. The same files are taken from `hypersum send`, and room is made.
- **Cause:** `NodeSpool` refuses a file that is larger than the room above the reserve. So whole files over 1 MiB can never take a disk past the mark, and only that starts an early expiry. Nothing tells the coordinator that uploads are being refused. [C30](C30.md) is the same gap for `send`.
- **Suggested fix:** Have a node report that it has lately refused an upload for lack of room, and count that as full, for `health` and for making room.
- **Script:** `tests/finds/core/c36_whole_file_never_makes_room.py`.
