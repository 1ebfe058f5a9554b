# O130: an old catalog's checkpoint deletes the journal that the lost history rests on

Status: open in part. Rank 3, promise. The case `new, and too soon` of the second test below is expected to fail.

- **Found by** a developer, who tried a lead from a review of the restore in the simulation.
- **How it showed:** Five nodes of nine go back to old disks, and serve until their journal gets a checkpoint. The other four return. The restore finds a gap though every node is up, and needs `--without`, which marks every day for good. No capture was lost in the runs, since the old catalog filled the gap.
- **Cause:** A checkpoint lets all earlier blobs of the journal go. But a history that only absent nodes know has no copy of what came before the parting. The old catalog's checkpoint can't stand in, since it has later changes too.
- **Fix:** Histories part only where a catalog has been started and proven. The journal's blobs from before the last such start are deleted only once the coordinator has heard every node that isn't drained, and none has objected.
  An old catalog can't wait for nodes that it has never known. So a new node's first join is followed by a checkpoint, and a history that only such nodes hold needs nothing earlier.
- **Cost:** One key in the catalog. While a node stays absent, each start of the whole cluster leaves up to a checkpoint and 500 batches on the disks, and those aren't repaired. While nodes are being added, a checkpoint is written every 5 s.
- **Variant:** Nodes that had been drained are [O174](O174.md).
- **Still open:** A history that is lost within those 5 s of its first new node has no checkpoint yet. The restore then needs `--without`, as the simulation shows. A tester who cut the power 1.2 s after such joins needed it in two runs of three, though for the journal's end. Writing the checkpoint at once would only shorten the time. To close it, either the new node gets no blob of the journal until then, or no upload is acknowledged. Both stop a cluster that needs that very node in order to write. An old catalog that never deleted its journal would fill the disks.
- **Test:** `test_an_old_catalogs_checkpoint_leaves_the_journal_that_the_lost_history_rests_on` and the one after it, in `tests/simulation/test_journal_gaps.py`.
