# O46: one kill in the middle of a migration leaves it without room for good

Status: open. Rank 2, hang.

- **Found by** an independent tester of restores and upgrades.
- **Promise:** The migration needs room for one more day's matrix, and "nodes may be killed or restarted at any point".
- **How it shows:** A day's matrix takes 40% of each disk, so there is room for one and a half more. The coordinator is killed once, with about 70% of the tiles copied. The next one fills the disks, and the cluster stays halted until room is added. If there are published captures, they would be let go early to make room that garbage holds. If a later day succeeds, [O45](O45.md) destroys the matrix.
- **Cause:** Copies that a term has made are remembered only in its `OldDisks._adopted`, and have its owner in their names. The next term copies every tile again, and nothing is collected while the cluster is halted. Each change of coordinator can add up to one more matrix of garbage.
- **Suggested fix:** Name a copy after the old tile, so that the next term finds and uses it. Or before a day is tried, delete the format 2 blobs of its folder that earlier terms of the migration made, if their old tiles are still there.
- **Script:** `tests/finds/operator/o46_killed_migration_runs_out_of_room.py`
