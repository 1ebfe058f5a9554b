# G3: a second file under one ticket was never audited

- **Found by** an independent tester of the guards.
- **How it showed:** Two files were ended under one ticket. As disks were replaced one at a time, the second went from three copies to none, and `health` exited 0.
- **Cause:** The holdings kept one list of stripes for each upload's id.
- **Fix:** They go by the id and the stripes. A shard that two such files name is never taken for surplus.
- **Cost:** A hash of each receipt's stripes when its day is read.
- **Test:** `test_both_files_that_were_sent_under_one_ticket_are_repaired`, in `tests/placement/test_evidence.py`.
