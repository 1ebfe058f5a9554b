# T122: a watcher signs a tap off when the disk of its linked folder goes missing

- **Found by** an independent tester of the taps. It is a variant of [T47](T47.md) and [T96](T96.md).
- **How it showed:** A watcher had `spool`, and `spool/east` was a link to a folder on another disk. A half-copied file there held the sign-off. The disk was unmounted. The watcher said "skipped: a link to nothing" and signed off at once, and the day was published as complete with 500 of 1,000 packets. Given `spool/east` itself, it waited.
- **Cause:** `skipped_files` in `capture/files.py` passes over every link, so `survey` has nothing unfinished for a link to nothing, though it is named as a tap that has an unsigned day. `Watcher._scan` misses only the folders that it was given.
- **Fix:** A link to nothing is an `Unfinished`, for `--watch` and `--done` alike. One that may be a folder holds every sign-off. One that is named as a file holds the days up to its making, unless its target's folder is there and has other files, as with a stale `latest.pcap`.
- **Cost:** A stale link that may be a folder holds the sign-offs until it is removed. It is named.
- **Test:** `test_a_link_whose_disk_goes_missing_holds_the_sign_off` and the one after it, in `tests/client/test_watcher_troubles.py`.
