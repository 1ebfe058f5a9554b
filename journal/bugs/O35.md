# O35: `cluster backup` replaces a symbolic link or a pipe, and the real backup goes stale

Status: open. Rank 3, promise.

An independent tester of the operator's tools found it.

- Promise: docs/operations.md says that the command replaces no file but an earlier backup.
- How it shows: The name is a link to an earlier backup in another folder, as on a mounted share. The command exits 0, the link becomes a local file, and the backup on the share is never written again. A named pipe is replaced too. By the code, so is a device or `/dev/stdout` when root runs it, and so is another cluster's backup.
- Cause: `write` in `deploy/backups.py` checks only a path for which `is_file()` holds, and that follows links. `durable.writing` then renames a new file over the name itself.
- Suggested fix: Resolve the path first, and refuse whatever exists and isn't a regular file with a backup of this cluster.
- Script: `tests/finds/operator/o35_backup_replaces_link_or_pipe.py`. It takes about 12 s.
