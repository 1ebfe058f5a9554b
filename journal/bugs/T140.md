# T140: a watcher in a container signs its tap off when the disk behind its volume isn't mounted

- **Found by** an independent tester of the taps. It is a variant of [T131](T131.md).
- **How it showed:** The spool was a bind mount of the host's mount point, as `docker run -v` makes. A half-copied file held the sign-off. After a restart without the disk, the watcher signed off at once, and the day was published as complete with 500 of 1,000 packets.
- **Cause:** The volume is then the host's empty folder, and still a mount point. `SentLog.note_disk` keeps only the path, and `is_mounted` in `client/tapfiles.py` asks only whether something is mounted there, and not what.
- **Fix:** The notes also keep the file system's id and the inode of the folder that each mount point showed (`Disk`), and another folder there holds the days as no disk does. The inode alone would not do, since every ext4 disk has the same one at its top.
- **Cost:** If files come to the host's folder meanwhile, it counts as a disk too, and leaves the days up to then to `send --done`. So does a volume whose inode or id changes, as a subfolder's can on SMB or FUSE, and a tmpfs's does at each boot. An XFS disk is known by its UUID. The watcher names it. Where a file system gives no id, only the inode is compared.
- **Test:** `test_a_volume_that_shows_the_hosts_empty_folder_holds_the_days_of_its_disk` and `test_another_disk_with_the_same_inode_at_its_top_holds_the_days_of_the_first`, in `tests/client/test_watcher_troubles.py`.
