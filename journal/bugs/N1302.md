# N1302: An old ledger, or a watcher without files, switched the declared writers off

Status: fixed.

- **Found by** an independent tester of the fix to [J303](J303.md).
- **How it showed:** With two declared writers in one folder, the silent one's file was removed with ample room.
- **Cause:** Each other ledger and watcher was guessed to have one of the writers.
- **Fix:** That guess is gone, before any release. Only files show a writer, and those of the ledger's other watchers count. So a tap whose declared writers are on several hosts keeps up to 1,000 sent files on each, in a tenth of the room.
- **Test:** `test_another_watcher_of_the_ledger_shows_a_writer_only_by_its_files` and the next in `tests/client/test_declared_writers.py`.
