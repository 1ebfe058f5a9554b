# O35: `cluster backup` replaced a symbolic link or a pipe

- **Found by** an independent tester of the operator's tools.
- **How it showed:** The link became a file, and the backup that it had led to went stale.
- **Cause:** The new file was renamed over the name itself.
- **Fix:** It writes to the link's target, and refuses anything but a plain file with a backup of this cluster.
- **Cost:** None.
- **Test:** `test_a_backup_is_written_through_a_link_and_replaces_no_pipe`, in `tests/ops/test_false_catalogs.py`.
