# O111: a restore takes another history's commits for the part of the journal that it lacks

- **Found by** a developer, who tried a lead from a review of the restore in the simulation.
- **How it showed:** The control nodes go back to old disks, and are restored without two workers that know of a later term. The catalog is lost again, and all nodes are started. The second restore drops that term's acknowledged file, and marks nothing. So does a first restore if every batch of the last term is lost, and an old catalog has served for longer.
- **Cause:** `falls_short` compared a node's memory of an unknown term with the highest commit of any batch. A restore goes on a million commits higher.
- **Fix:** A label says which term wrote the batch that it remembers, and some history must name that batch. A lineage notes below which commit it can't tell any more.
- **Cost:** One optional field each in a label, an echo and a lineage. Such a restore needs `--without`, which marks the days and keeps the data. Labels that 0.5.0 wrote are judged as before.
- **Test:** The first and the third test, in `tests/simulation/test_journal_gaps.py`.
