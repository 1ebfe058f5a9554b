# O46: one kill in the middle of a migration left it without room for good

- **Found by** an independent tester of the fixes to restores and upgrades.
- **How it showed:** The coordinator was killed with most of a large matrix copied. The next one copied it all again, and filled the disks.
- **Cause:** Only the coordinator's memory knew of the copies, and nothing is collected while the cluster is halted.
- **Fix:** Each tile's copy is recorded in the catalog until its day is done. A later try uses it if the disks still have all its copies.
- **Cost:** One key for each tile of the day that is being migrated.
- **Test:** `test_the_next_coordinator_uses_the_copies_that_the_last_one_made`, in `tests/releases/test_edges.py`.
