# C201: on Python 3.13, a node without descriptors still says that it has read all its copies

Status: open. Rank 3.

- **Found by** an independent tester of the cluster's core.
- **Promise:** `unread_s` is the time within which every copy has been written or read (docs/commands.md), on "Python 3.11 or newer".
- **How it showed:** It is the case of [C192](C192.md). A node could open nothing, and its captures were damaged meanwhile. After 13 s it reported no damage, and that it had read all its copies within 0.9 s. On Python 3.11 the same run gives 18 s. `health` warned of missing copies while the lack lasted.
- **Cause:** `Blobs.folders` lists with `Path.glob`. That hides only `PermissionError` on 3.11, but every `OSError` on 3.13. So the node seems to have no folders, and an empty pass counts as whole. It is no side effect of the fix of C192, whose test replaces `folders` itself.
  By reading, the same empty list reaches `survey(None)`, where `_recount` would set `used_bytes` to 0, and the answer to `ListFolders`. Neither was shown.
- **Fix:** None yet. List with `os.scandir` in `folders`, and let every error but a missing folder through.
- **Test:** `tests/finds/core/c201_newer_python_takes_no_descriptor_for_no_copies.py`, with `HYPERSUM` on Python 3.13.
