# T122: a watcher signs a tap off when the disk of its linked folder goes missing

- **Found by** an independent tester of the taps. It is a variant of [T47](T47.md) and [T96](T96.md).
- **How it showed:** A watcher had `spool`, and `spool/east` was a link to a folder on another disk. A half-copied file there held the sign-off. The disk was unmounted. The watcher said "skipped: a link to nothing" and signed off at once, and the day was published as complete with 500 of 1,000 packets. Given `spool/east` itself, it waited.
- **Cause:** `skipped_files` in `capture/files.py` passes over every link, so `survey` has nothing unfinished for a link to nothing, though it is named as a tap that has an unsigned day. `Watcher._scan` misses only the folders that it was given.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t122_linked_disk_goes_missing.py`.
