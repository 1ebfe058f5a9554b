# O132: a migration that waited for a node doesn't outlast the loss of two others

- **Found by** a developer, in the simulation, as the control of a trial for [O24](O24.md).
- **How it showed:** Two nodes of three start on the disks of 0.4.0, and are told to go on without the third. The migration waits for it, and begins when it returns. The first two are lost a few seconds later. The restore brings back one day of six.
- **Cause:** The journal's checkpoint, which has the old records, was written with two copies. No audit runs during a migration, so it never got its third, while old files were deleted on the strength of it.
- **Fix:** Before each day, and before it deletes anything, the migration checks that every blob of the journal was written to enough machines and zones. If not, it has a new checkpoint written, and waits for that.
- **Cost:** About 5 s in such a migration, or up to 35 s if a node fails meanwhile. A small cluster waits while a disk is too full to take even the journal.
- **Test:** `test_a_journal_that_began_without_a_node_gets_its_third_copy_before_anything_is_migrated`, in `tests/releases/test_absent_nodes.py`.
