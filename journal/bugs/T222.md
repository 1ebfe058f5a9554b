# T222: a hung disk that has nothing to do with the tap stops its watcher, if a folder on it is exported

Status: fixed.

- **Found by** an independent tester of the taps. It is a side effect of the fix of [T210](T210.md): commit 57bde9bf goes on sending.
- **How it showed:** `/var/lib/nfs/etab` had one read-only export, on a FUSE disk whose server was then paused. The spool was on a sound disk. The watcher sent nothing for the 40 s until that server went on. It goes on sending if the hung disk isn't exported. The table was written by hand, and no NFS server ran. By reading, a line in `/etc/exports` does the same, and `send --done` and `send --remove-sent` hang too.
- **Cause:** `Server._exports` in `capture/nfs.py` calls `os.path.realpath` on every export, writable or not, up to twice a second. That asks the export's file system.
- **Earlier fix:** Links are followed only in writable exports, so a read-only export's disk is never asked.
- **What was tried:** A writable export's links were followed only when it was first seen, and not at all if `etab` had its path.
- **Why that fails:** The path may lead to another folder later, and a file there was then removed under its writer ([T252](T252.md)). Only the disk can say whether a path has become a link.
- **Fix:** No link in an export's path is followed. A writer's latest file is kept in any case ([writers-by-time](../writers-by-time.md)), which covers [T252](T252.md).
- **Test:** `test_an_exports_disk_is_not_asked_since_it_may_hang`, in `tests/client/test_nfs_server.py`.
