# T222: a hung disk that has nothing to do with the tap stops its watcher, if a folder on it is exported

- **Found by** an independent tester of the taps. It is a side effect of the fix of [T210](T210.md): commit 57bde9bf goes on sending.
- **How it showed:** `/var/lib/nfs/etab` had one read-only export, on a FUSE disk whose server was then paused. The spool was on a sound disk. The watcher sent nothing for the 40 s until that server went on. It goes on sending if the hung disk isn't exported. The table was written by hand, and no NFS server ran. By reading, a line in `/etc/exports` does the same, and `send --done` and `send --remove-sent` hang too.
- **Cause:** `Server._exports` in `capture/nfs.py` calls `os.path.realpath` on every export, writable or not, up to twice a second. That asks the export's file system.
- **Fix:** Links are followed only in a writable export that `etab` doesn't have under that path, and only when it is first seen. `exportfs` has resolved the paths in `etab`.
- **Cost:** None. Such an export's disk is still asked once, so a command that starts while it hangs waits for it. Not asking could remove an open file while the server restarts.
- **Test:** `test_an_exports_disk_is_asked_at_most_once_since_it_may_hang`, in `tests/client/test_nfs_server.py`. The tester's script passes.
