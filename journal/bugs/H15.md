# H15: an upload that had broken off was recorded in the day that replaced its own

- **Found by** an independent tester who checked recorded histories under partitions.
- **How it showed:** A node that was cut off offered a file after its day had been deleted and sent anew. A new version had the deleted file's packets.
- **Cause:** The coordinator checked only that the upload's id was not aborted.
- **Fix:** It refuses an upload whose id is older than the deletion of one of its days. A sender that is still there starts afresh. That alone failed the bug's script, since the cut-off node acts as the file's sender, and started afresh for a tap that had gone. So such a node's tickets say when it took the file, and it hands the refusal to the tap.
- **Cost:** A file that is under way while its day is deleted is sent twice.
- **Test:** `test_an_upload_that_began_before_its_day_was_deleted_is_not_recorded_after`, in `tests/calls/test_held_between_nodes.py`.
