# O173: a member that missed a partial start starts cold beside those that made it, and their copies differ

Status: open. Rank 2, hang. It is the case that [O146](O146.md) doesn't cover, and no side effect.

- **Found by** an independent tester of the operator's tools.
- **Promise:** "An absent member fetches a new copy when it returns", and one restore ends a halt (docs/operations.md).
- **How it showed:** Of five control nodes two lag, and one goes back to an image. Those three serve, as in [J4](J4.md). After a power cut all five start together, or one of the three starts first with the two that hold the lost commits. The members then serve different catalogs as one etcd cluster, and a restore's writes take effect on only some of them. `health` says ok. Later pauses of one node halt the cluster again, in spite of restores, and once `status` said halted while `cluster restore` found no halt. In another run the two members served nothing for over four minutes. In 2 of 11 runs with all five started together, no coordinator came within the two minutes or more that were watched. In the one whose logs were read, four members ran, and the imaged one kept waiting for them. Three control nodes diverged too, until the audit caught it. Without the power cut all ends well. No capture or revocation was lost, and no answer was wrong, also in one run under load.
- **Cause:** `_without_rivals` in `etcd/gate.py` takes a folder with no names for a beginning of every history, so it may start cold beside one that has made a partial start. It does so even with all five present: `rank` puts `sound` before `took_part`, and the lost history remembers the imaged member as further on. Raft takes the two logs for alike, by their terms. Each side then gives `branch/0` another name, and the adverts show that, but nothing compares them while etcd runs. A member that passed its audit in the split waits 600 s for the next.
- **Fix:** None yet. Let `_is_old` ignore what a member with fewer partial starts has seen, or rank `took_part` first. Stop a running member whose names contradict those of a running majority, and give it a new folder.
- **Test:** `tests/finds/operator/o173_rival_members_serve_together.py`, also with `--partial`. It is a race, since the audit may catch the rival first.
