# O45: a migration that is short of room deletes the only copies of a published matrix

Status: open. Rank 1, loss.

- **Found by** an independent tester of restores and upgrades.
- **Promise:** The migration "deletes each old file only after its new copies are complete", and where it lacks room it waits.
- **How it shows:** A published day of 0.4.0 has no captures left, and its matrix doesn't fit on the disks a second time. A later day needs little or no room: it is small, or was deleted. About 12 s after `health` first says that the disks are full, 11 of the day's 29 tiles were gone from every node. The operator raises `disk_bytes` as advised, the migration ends, and the day can never be read again. Which tiles go varies, so one run lost only hours. With the room that the manual asks for, one kill of the coordinator leads here too: see [O46](O46.md).
- **Cause:** `OldDisks.drop_tiles` deletes the old tiles of everything in `_adopted`. That also holds the tiles of a day whose try ended in `DiskFull`, since `Migration._migrate` then goes on to later days. The first later day that succeeds deletes them, and forgets their copies, which no record names. The next try takes them for lost, and the copies are collected as garbage when the halt ends.
- **Suggested fix:** Have `drop_tiles` take the day, and drop and forget only the tiles that its staged record names.
- **Script:** `tests/finds/operator/o45_full_migration_deletes_a_matrix.py`
