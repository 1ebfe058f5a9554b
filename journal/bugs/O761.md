# O761: A restore misses the journal's last batch, if no heartbeat has told of it

- **Found by** a second reader of the tests. A test on a real node failed in two of five runs, once its uploads had their bytes sooner. The code is the same in release 0.8.0.
- **How it showed:** A site of one node took a backup, acknowledged a file, and was stopped within half a second. Its catalog and every blob of its journal were then deleted, but not its `disk.json`. `cluster restore` from the backup succeeded without that file, and marked no day as possibly incomplete. With a later stop it marks them all. The loss is beyond what the cluster tolerates, so only the caveat is missing.
- **Promise:** A restore is refused if a part of the journal is missing (docs/recovery.md).
- **Cause:** `falls_short` in `control/restore/absent_nodes.py` goes by how far each label says that the journal reached. A node learns that only from a heartbeat (`DiskMemory.note`). Before an acknowledgement its label gains the commit, but commits that change nothing are never journalled, so that number proves no gap.
- **Fix:** The answer to an admission says how far the journal reaches, and the node saves that in its label before it acknowledges. At an enrolled site it is part of the signed proof. Two more ways to the same miss went with it. A label that couldn't be written was passed over, and now withholds the acknowledgement. And a new term's first heartbeat could shorten a label's reach, which now only a restore does.
- **Cost:** The label was already written before each acknowledgement, and uploads that wait for one write share the next. A further write is needed only if a heartbeat brought the very commit first. In the simulation, three nodes wrote their labels 1.60 times for each of 100 uploads in turn before, and 1.56 times after, heartbeats included. With 16 senders it was 0.82 and 0.88. On three real nodes and a busy disk, a small upload's median was 52, 73 and 75 ms before, and 50, 75 and 69 ms after, run alternately.
- **Test:** `test_a_last_batch_that_is_lost_from_every_disk_is_missed` in `tests/simulation/test_journal_gaps.py`, and `tests/cluster/test_disk_memory.py`.

## Changed tests

`test_an_old_catalogs_checkpoint_leaves_no_gap_in_a_history_that_only_later_nodes_know` failed in its case `drained` once this fix had shifted its schedule. It fails in the same way without the fix, at seed 5 of 1 to 8. It assumes that each blob of the lost history has a copy on a node that isn't rolled back, but the checkpoint that the joins ask for is written while three old nodes are up, and may lie on those alone. All three copies are then lost, and the restore is rightly refused. The test now puts a copy of that checkpoint on a new node, and asserts what it did. It still fails if a join asks for no checkpoint.

`test_a_holder_that_restarts_during_an_upload_is_asked_for_its_shard` failed for a like reason. It restarted the first node that had any shard, and in the new schedule that was one whose shard the upload had done without. It now restarts a node that the upload's ending names, and asserts what it did.

`test_a_disk_that_is_started_under_another_id_and_address_keeps_its_slots` expected even a surplus shard to stay, and fails without this fix too, at seed 16. It now lets surplus copies go before it notes what the disk has.
