# O130: an old catalog's checkpoint deletes the journal that the lost history rests on

- **Found by** a developer, who tried a lead from a review of the restore in the simulation.
- **How it showed:** Five nodes of nine go back to old disks, and serve until their journal gets a checkpoint. The other four return. The restore finds a gap though every node is up, and needs `--without`, which marks every day for good. No capture was lost in the runs, since the old catalog filled the gap.
- **Cause:** A checkpoint lets all earlier blobs of the journal go. But a history that only absent nodes know has no copy of what came before the parting. The old catalog's checkpoint can't stand in, since it has later changes too.
- **Fix:** Histories part only where a catalog has been started and proven. The journal's blobs from before the last such start are deleted only once the coordinator has heard every node that isn't drained, and none has objected.
  An old catalog can't wait for nodes that it has never known. So after a new node's first join, the journal's next blob is a checkpoint, and a history that only such nodes hold needs nothing earlier.
- **Cost:** One key in the catalog. While a node stays absent, each start of the whole cluster leaves up to a checkpoint and 500 batches on the disks, and those aren't repaired. The first answer after a new node's join, or after a blob of the journal is found lost, waits for a checkpoint.
- **Variant:** Nodes that had been drained are [O174](O174.md).
- **What failed:** At first that checkpoint was written beside the batches, within 5 s. A history that was lost sooner still needed `--without`. To hold answers back was thought to stop a cluster that needs the new node in order to write. That guess was wrong: a checkpoint in a batch's place needs just the nodes that the batch would.
- **Test:** `test_an_old_catalogs_checkpoint_leaves_the_journal_that_the_lost_history_rests_on` and the one after it, in `tests/simulation/test_journal_gaps.py`.
