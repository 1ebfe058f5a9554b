# O37: once the whole catalog was lost, a restore took old images for sound

Status: open in part. Until a node that knows better returns, the restored days lack acknowledged files and are not marked as doubtful. `test_a_restore_from_old_disks_alone_does_not_pass_their_day_for_whole`, in `tests/simulation/test_absent_witnesses.py`, is expected to fail.

- **Found by** an independent tester of the operator's tools.
- **How it showed:** Two nodes that knew better came back after the restore and didn't object. A day was published with half of its packets.
- **Cause:** Nothing shows the age of a disk while the newer ones are away, and the restore then silenced every earlier commit.
- **Fix:** The lineage says how far the restore found the journal. A node that remembers more halts the cluster, and a second restore joins the two histories.
- **Cost:** The first restore still succeeds, and the cluster serves the old state until such a node returns.
- **Test:** `test_a_node_that_knows_more_than_the_old_disks_of_a_restore_halts_the_cluster_again`, in `tests/simulation/test_absent_witnesses.py`.
