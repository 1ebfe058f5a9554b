# O11: one stale worker halted the cluster, and the restore dropped its tokens

- **Found by** an independent tester of the operator's tools.
- **How it showed:** A site was started afresh after a trial, and one worker kept its folder. After the restore the trial's admin token worked, and the real tokens were gone.
- **Cause:** The present catalog always lost to the one on the objecting disks.
- **Fix:** A site's files found a cluster only once, so a fresh start has a new name and refuses the old disk. Between two foundings that exist anyway, the operator chooses with `--prefer`. A second founding now has to be forced, so the rerun's copy of the script forces one, and follows the refusal.
- **Cost:** One option. A stale disk that holds no part of its journal can't be told from a rollback, and still needs `--without`.
- **Test:** `test_the_operator_says_which_of_two_foundings_stands`, in `tests/simulation/test_side_histories.py`.
