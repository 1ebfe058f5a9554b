# H50: a `delete` that waited for a restore exits 0, and deletes nothing

- **Found by** an independent tester of the cluster's core.
- **How it showed:** A day had once been deleted, sent again and published. Then the catalog was lost. A `delete` of that day was started during the halt, and waited for the restore. It printed `deleted 0 captures` and exited 0, and the day could still be read. Under load it also showed with a catalog that had been rolled back past the day's last deletion.
- **Cause:** `get-stamp` is answered by a halted catalog too, and an emptied one counts its commits from 1. The call keeps that commit as its `since`, which H24's fix added. After the restore, `Coordinator._change` takes every older tombstone for a deletion since the command began. By the same test, a `publish` or `send --done` that waited is refused with "has been deleted since this command began".
- **Fix:** A stamp waits for the end of a halt, as its call would. Only `restore` gets one before that, and `drain` during a migration.
- **Cost:** None.
- **Test:** `test_a_delete_that_has_waited_for_a_restore_deletes_a_day_that_was_deleted_once_before`, in `tests/simulation/test_restored_matrices.py`. The tester's script passes, once its line of progress no longer asks the halted catalog for a stamp.
