# T180: a watcher under `/proc/PID` forgets the days that it has yet to sign off when the PID changes

- **Found by** a review of the code. It follows from the fix of [T95](T95.md).
- **How it showed:** A watcher with `--remove-sent` emptied a container's spool through `/proc/PID/root`. It was started again with another PID of the same spool, and never signed the day off, since no file was left to tell it of that day. No packet is lost. After `cd /proc/PID/root` this happens at every restart, since the path then has the watcher's own PID.
- **Cause:** The notes are named for the folders' real paths, which keep the PID.
- **Fix:** Such a folder is known by its path inside, its file system's id and its inode (`_notes_of` in `client/sent_log.py`). A link from the process's identity keeps the notes while the folder loses its disk. A noted disk is looked for through the present PID.
- **Options that failed:** With only the PID left out, two containers' watchers share notes, and one signs the other's tap off.
- **Cost:** One link in the notes' folder for each process. A spool that is made anew, as on a tmpfs, has new notes, and its earlier days need `send --done`.
- **Test:** `test_a_day_is_signed_off_once_the_same_spool_is_reached_through_another_process`, in `tests/client/test_containers.py`.
