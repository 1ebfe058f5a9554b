# O112: newer disks don't halt the cluster again if the old ones had served for longer

- **Found by** a developer, who tried a lead from a review of the restore in the simulation.
- **How it showed:** The control nodes go back to old disks and serve for a while. Their catalog is lost, and restored without two workers. Those return with an acknowledged file that the restore lacked, and nothing halts or is marked.
- **Cause:** `Lineage.has_skipped` compared the workers' last batch with the highest commit that the restore had found, which was of the other history.
- **Fix:** A node also objects if the lineage doesn't name its last batch, by the term that [O111](O111.md) has added to the label.
- **Cost:** None.
- **Test:** `test_newer_disks_halt_the_cluster_again_though_the_old_ones_had_passed_their_commits`, in `tests/simulation/test_journal_gaps.py`.
