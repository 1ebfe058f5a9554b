# R175: A killed export leaves its unfinished files

- **Found by** a developer, from a tester's lead.
- **How it showed:** After SIGKILL or SIGHUP, a hidden `.tmp` file as large as the export so far stayed in the folder for good.
- **Cause:** `durable.writing` gave the file a name from the start, and only its own process removed it.
- **Fix:** The file has no name until it is whole and synced (`O_TMPFILE`). A later export can't just delete such files, since one may be another export's that is running.
- **Cost:** None. A kill between the link and the rename, or on a file system without such files, as NFS is, still leaves one. `hypersum.read` passes it over.
- **Test:** `test_an_export_that_is_killed_while_it_writes_leaves_nothing` in `tests/exports/test_pairs.py`.
