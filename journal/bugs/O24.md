# O24: a cluster of three never finished its migration with one node absent

Status: open in part. `test_a_cluster_of_three_migrates_with_one_node_off` is expected to fail.

- **Found by** an independent tester of the operator's tools.
- **How it showed:** Nothing could be read, and the log named no node.
- **Cause:** Each import is an upload, which needs three nodes. The manual promised to go on after 30 s.
- **Fix:** It still waits, since the old copies are deleted as it goes, and two new ones would be less safe. But `health` names the node and the way on, which is to start it, with an empty folder if need be. The bug's script asks for the day to be readable with the node still off, so it still fails. The test checks the message, and that an empty node ends the wait.
- **What failed:** A trial let the migration make two copies. It first needed `cluster restore --without 1`, which marks every day, since any start of a three-node cluster waits for all three. It then ended, with 39 captures on two nodes. The third node's 39 old copies were deleted 1.8 s after its return, and its new ones were complete only after 4.9 s, so losing two machines in between would have lost acknowledged captures. Keeping the old copies would not mend that: no record names them any more, and no reader or repair can use format 1. So the wait is the price of outlasting any two machines, as it is for an upload.
- **A second trial** allowed two copies in the simulation, deleted no old file, and lost the two machines at several moments after the third had returned. From its first second there, that disk held a piece of the journal, so a restore no longer took it for one of format 1, and brought back no day. The trial also led to [O132](O132.md).
- **Why it can't end unaided:** An upgrade restarts every node, and two control nodes of three can't tell their catalog from an old one: the absent node may have made a deletion or a revocation with one whose disk has gone back since. So such a cluster waits after any restart. After `--without`, a safe migration would need a restore that joins a journal with disks of format 1 day by day. That has not been built, and the cluster could take no upload meanwhile anyway.
- **Also weighed:** The two nodes could serve their new copies to readers only, keep every old file and record, and migrate afresh when the third returns. But a recount can publish a new version, whose number only those two disks would know, and a token could not be revoked without a journal, which brings the second trial's loss back. Readers would also be told that every day may be incomplete. The way on that `health` names, a third node with an empty folder, has none of these faults.
- **Cost:** None.
- **Test:** `test_it_names_the_nodes_without_which_a_copy_would_not_be_safe`, in `tests/releases/test_absent_nodes.py`.
