# R175: A killed export leaves its unfinished files

Status: left as it is. No answer is wrong, and earlier files stay as they were.

- **Found by** a developer, from a tester's lead.
- **How it shows:** After SIGKILL or SIGHUP, a hidden `.tmp` file as large as the export so far stays in the folder. `hypersum.read` passes it over.
- **Cause:** `durable.writing` gives the file a name from the start, and only its own process removes it. A later export can't, since the file may belong to one that is running.
- **What was tried:** A file with no name until it is whole (`O_TMPFILE`) worked on local disks, and was undone. NFS has no such files, so it needed a second way to write every durable file, backups and the nodes' labels included. That is too much risk for a file that does no harm.
- **Test:** None. [The page on exports](../../docs/exports.md) says that the file can be deleted.
