# O52: a migration that waits for one full disk fills all the others with garbage

Status: open. Rank 2, loss.

- **Found by** an independent tester of restores and upgrades.
- **Promise:** Where the migration must wait, the operator has a way on. No one machine's disk causes a deletion.
- **How it shows:** Of three nodes, two disks are 35% used. The third is 70% used, and has no room for a day's matrix. Within about 12 s the other two are 96% used. Most disks then count as full, so a published day's captures are let go early. The third is given as much room as the others, which was enough from the start. It fills up too, and the cluster stays halted.
- **Cause:** `OldDisks.adopt` draws a new name for each try. A copy that reaches only two nodes fails in `Storage.save` or in `require_all_copies`, and is then neither remembered nor deleted. The day is tried again every second, and nothing is collected while the cluster is halted. `_is_stuck` takes the garbage for data.
- **Suggested fix:** Name a copy after the old tile, so that each try completes the same blob. That also mends [O46](O46.md). Let captures go only once no garbage is left.
- **Script:** `tests/finds/operator/o52_one_full_disk_fills_the_others.py`
