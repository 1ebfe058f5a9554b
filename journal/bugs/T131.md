# T131: a watcher signed a tap off when its folder was a mount point that had lost its disk

- **Found by** a developer, looking for the mistake of [T122](T122.md) elsewhere.
- **How it showed:** A half-copied file on the disk held the sign-off. The disk was unmounted, or wasn't mounted after a restart, and the day was signed off without that file.
- **Cause:** A mount point without its disk is an empty folder, and an empty folder holds nothing.
- **Fix:** The notes keep the mount points under which each tap's files came, and the last day on which they did. While one isn't mounted, it holds that tap's days up to that one, and is named.
- **Cost:** A disk that is taken away for good leaves those days to `send --done`. Two folders of one file system that are bound to each other can't be told apart in this way.
- **Test:** `test_a_disk_that_is_no_longer_mounted_holds_the_days_that_it_may_have`, in `tests/client/test_watcher_troubles.py`.
