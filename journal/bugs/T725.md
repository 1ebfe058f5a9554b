# T725: Two file servers' folders pass for one, so each tap's watcher holds the other's files

Status: ended in 0.10.0 by [one ledger for a tap](../tap-ledger.md). Its test passes, in `tests/client/test_changed_watchers.py`. The rest is as it was written for 0.9.0.

- **Found by** an independent tester of the fixes to watchers. Release 0.8.0 has it only at a watcher's start, by reading. Since the second fix of [J651](J651.md) it comes before every sign-off.
- **How it showed:** One host had a watcher for each of two taps, whose folders were mounted with FUSE from the roots of two disks. East's watcher took west's newest file for its own, said that `east/1.pcap` "was removed or overwritten before all of it was sent", and did not sign off. That file was there and acknowledged. Nothing can pay the debt, and by reading each sign-off takes a new one that holds the next day. It takes no fault.
- **Promise:** docs/taps.md says that the watcher signs a day off once nothing holds it, and lists NFS, SMB and FUSE among its folders.
- **Cause:** `identity_of` in `client/spool/files.py` is a file system's id and an inode. FUSE gives 0 for the id, and the roots of like disks have one inode number. So `Folders.find` finds the other tap's folder among its own, and `join_holds` takes the debts of a running watcher. NFS was not tried.
- **Fix:** The second fix of J651 is undone, so a running watcher no longer reads other notes.
- **Still open:** A start still takes the other tap's debt, as in release 0.8.0. It is left to try to take them for two folders if the noted one is still in its place, on another device.
- **Test:** `test_the_roots_of_two_file_servers_are_two_folders` in `tests/client/test_joined_notes.py`. One case is expected to fail.
