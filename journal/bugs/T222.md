# T222: a hung disk that has nothing to do with the tap stops its watcher, if a folder on it is exported

Status: open. Rank 3.

- **Found by** an independent tester of the taps. It is a side effect of the fix of [T210](T210.md): commit 57bde9bf goes on sending.
- **How it showed:** `/var/lib/nfs/etab` had one read-only export, on a FUSE disk whose server was then paused. The spool was on a sound disk. The watcher sent nothing for the 40 s until that server went on. It goes on sending if the hung disk isn't exported. The table was written by hand, and no NFS server ran. By reading, a line in `/etc/exports` does the same, and `send --done` and `send --remove-sent` hang too.
- **Cause:** `Server._exports` in `capture/nfs.py` calls `os.path.realpath` on every export, writable or not, up to twice a second. That asks the export's file system.
- **Fix:** None yet. Resolve only writable exports, each once, and none of `etab`, whose paths `exportfs` has resolved.
- **Test:** `tests/finds/taps/t222_hung_disk_that_is_exported.py`.
