# H75: after the catalog has gone back, workers call sound disks old, and a majority can't restart

- **Found by** an independent tester of the fixes of elections and rebuilds.
- **How it showed:** The control nodes' etcd folders came back from images. The cluster halted, was restored, and served, and `health` was content. Later the control nodes restarted on sound disks, with one off. The other two waited for folders that are "neither old nor empty", where the manual has them go on after 15 s. With the workers' `etcd.seen/` deleted, they go on.
- **Cause:** J4's fix. An onlooker forgets only at a new founding or a partial start (`remembered` in `etcd/gate.py`). A start of all members on old disks is neither, but it uses revisions again, so the workers keep revisions that no member has. That lasts until etcd has made as many commits again, which is about as long as the images were old. By the code, the same follows J4's own advice to replace the third machine before the restore.
- **Fix:** While a majority runs, an onlooker keeps what each of them says now, and for an absent member no more than the best of them.
- **Cost:** A member that joins a running majority on an old disk is no longer remembered as having been further on. It catches up from the leader anyway.
- **Test:** `test_an_onlooker_calls_no_disk_old_once_a_majority_has_gone_back`, in `tests/ops/test_onlookers.py`. The tester's script passes.
