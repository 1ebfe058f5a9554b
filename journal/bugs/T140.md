# T140: a watcher in a container signs its tap off when the disk behind its volume isn't mounted

- **Found by** an independent tester of the taps. It is a variant of [T131](T131.md).
- **How it showed:** The spool was a bind mount of the host's mount point, as `docker run -v` makes. A half-copied file held the sign-off. After a restart without the disk, the watcher signed off at once, and the day was published as complete with 500 of 1,000 packets.
- **Cause:** The volume is then the host's empty folder, and still a mount point. `SentLog.note_disk` keeps only the path, and `is_mounted` in `client/tapfiles.py` asks only whether something is mounted there, and not what.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t140_volume_without_its_disk.py`.
