# G12: a file sent with `curl -T` took its node past `disk_bytes`

- **Found by** an independent tester of the nodes' guards.
- **How it showed:** A file of 206 MiB took a node with a quota of 100 MiB to 232.
- **Cause:** The node keeps a whole file in a spool without a name, which nothing counted.
- **Fix:** The spool claims its room as it grows (`node/spooling.py`). An announced size that can't fit is refused at once.
- **Cost:** A whole file that is larger than its node's room gets status 507, and needs `hypersum send`.
- **Test:** `test_a_whole_file_that_its_node_has_no_room_to_hold_is_refused`, in `tests/placement/test_bad_disks.py`.
