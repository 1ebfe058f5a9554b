# O37: once the whole catalog is lost, a restore takes old disk images for sound

Status: open. Rank 2, loss.

An independent tester of the operator's tools found it.

- Promise: A restore brings back every acknowledged capture and token or refuses, and it refuses if three nodes in more than one zone are absent or have old disks (docs/operations.md).
- How it shows: Three of five machines are put back on images without the catalog, and the other two are still off. The restore needs no `--without`, and says "Restored.". The two then start, and don't object, though they saw the later commits. The day is published with 2,500 of 5,000 packets and no note, a revoked admin token is back, and `health` exits 0.
- Cause: `State._on_echo` takes a disk for old only if it saw no commit that the catalog lacks, and an empty catalog lacks them all. So `plan_restore` in `control/recovery.py` counts only the two absent nodes. `Restored.write` then sets `Lineage.forgotten` a million commits ahead, which silences the nodes that could tell.
- Suggested fix: Nothing can show the age of the three disks while the others are away. So record how far the restored journal reached. When a node returns with a `journalled` past that and below `forgotten`, halt for another restore, or at least mark the days doubtful, before anything on it is deleted.
- Script: `tests/finds/operator/o37_restore_takes_old_images_for_sound.py`. It takes about 35 s.
