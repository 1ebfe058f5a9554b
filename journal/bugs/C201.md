# C201: on Python 3.13, a node without descriptors still says that it has read all its copies

- **Found by** an independent tester of the cluster's core.
- **Promise:** `unread_s` is the time within which every copy has been written or read (docs/commands.md), on "Python 3.11 or newer".
- **How it showed:** It is the case of [C192](C192.md). A node could open nothing, and its captures were damaged meanwhile. After 13 s it reported no damage, and that it had read all its copies within 0.9 s. On Python 3.11 the same run gives 18 s. `health` warned of missing copies while the lack lasted.
- **Cause:** `Blobs.folders` lists with `Path.glob`. That hides only `PermissionError` on 3.11, but every `OSError` on 3.13. So the node seems to have no folders, and an empty pass counts as whole. It is no side effect of the fix of C192, whose test replaces `folders` itself.
  By reading, the same empty list reaches `survey(None)`, where `_recount` would set `used_bytes` to 0, and the answer to `ListFolders`. Neither was shown.
- **Fix:** The folders of blobs and the quarantine are listed by `_listed`, to which only an absent folder is empty. A quarantine that the node may not read still counts as empty, since no copy there counts. The tester's script then passed on Python 3.13.
  The same mistake was in `hypersum.read` ([C220](C220.md)). The other uses of `glob` and `os.walk` were read and left: they look for leftovers, processes, NFS exports and folders without captures.
- **Cost:** A node that may not list its `blobs` folder doesn't start. It used to start as if it were empty.
- **Test:** `test_a_disk_that_cannot_be_listed_does_not_pass_for_an_empty_one`, in `tests/store/test_bad_disks.py`. Its case of a wrong owner fails without the fix on Python 3.11 too.
