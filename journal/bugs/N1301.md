# N1301: After an outage, a full spool gave up a silent writer's file first

Status: fixed.

- **Found by** an independent tester of the fix to [J303](J303.md).
- **How it showed:** The file went as soon as the cluster was back, though the backlog emptied the spool seconds later.
- **Cause:** A kept file stayed on a full disk only if other acknowledged files were to make room.
- **Fix:** It also stays while a closed file there is about to be sent. If the disk is still full after that, the largest kept file gives way as before.
- **Test:** `test_a_full_disk_takes_no_kept_file_while_unsent_ones_are_to_make_room` in `tests/client/test_declared_writers.py`.
