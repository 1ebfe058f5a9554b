# O37: once the whole catalog was lost, a restore took old images for sound

- **Found by** an independent tester of the operator's tools.
- **How it showed:** Two nodes that knew better came back after the restore and didn't object. A day was published with half of its packets.
- **Cause:** Nothing shows the age of a disk while the newer ones are away, and the restore then silenced every earlier commit.
- **Fix:** A node that has run ever since it followed the lost catalog can't have an old image, and says so. If no such node answers, the restore is refused while any node is absent. The lineage also says how far the restore found the journal. So if the operator goes on with `--without`, a node that remembers more still halts the cluster, and a second restore joins the two histories.
- **What can't be done:** If the absent nodes are gone for good, old images of all the others are the same bytes as sound disks after a power cut. To mark the days then would mark them for good whenever a dead machine met a power cut, so the operator is asked instead.
- **Cost:** After a restart of every node, a restore needs `--without` even for one dead machine. That marks no day if the journal is whole. An echo has one more field.
- **Test:** `test_a_restore_from_old_disks_alone_does_not_pass_their_day_for_whole`, the one after it, and `test_a_node_that_knows_more_than_the_old_disks_of_a_restore_halts_the_cluster_again`, in `tests/simulation/test_absent_witnesses.py`.
