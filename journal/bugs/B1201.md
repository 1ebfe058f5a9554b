# B1201: a watcher of a read-only spool ran out of descriptors

- **Found by** an independent tester of the fix to [W1112](W1112.md), before its release.
- **How it showed:** With 1,230 folders on a read-only mount and a limit of 1,024, every file failed with "Too many open files". It took only one cluster.
- **Cause:** Each folder that it couldn't write to kept a descriptor for its locks.
- **Fix:** Locks take at most a quarter of the limit. The watched folders come first, then those in which another watcher has yet to post the claim, then those whose proofs are asked for, and then the newest. The tester's script now gets all its packets, with 268 descriptors.
- **Cost:** A container of an inner folder beyond that bound sees the claim only after the reader's next scan.
- **Test:** `test_a_read_only_watcher_of_many_folders_locks_only_those_that_need_it_most` in `tests/client/test_two_clusters.py`.
