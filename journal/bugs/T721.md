# T721: Two watchers that send one folder to two clusters hold each other's days

- **Found by** an independent tester of the fixes to watchers. Release 0.8.0 doesn't have it, since it came with the second fix of [J651](J651.md).
- **How it showed:** Two watchers followed one folder for two clusters, and its open file crossed midnight, as with `tcpdump -C`. Every packet was acknowledged by both. Neither signed the day off until the file was closed, and both said that it "is unsent in a folder that is not watched". So with a file that stays open for over an hour, each day is published late and as unsigned. It takes no fault.
- **Promise:** docs/taps.md says that an open file holds a day until "it is acknowledged as far as a later day's packet", and that each cluster has its own notes.
- **Cause:** Before a sign-off, `join_holds` in `client/spool/holds.py` takes the running watcher's debt for the open file. Its `copy` has another size than this watcher's own, so `_store` files it under a negative inode. `Owed.look` finds no such inode and marks it as gone. At a start, the first scan has the same fault, by reading.
- **Fix:** The second fix of J651 is undone, so a running watcher no longer reads other notes. At a start, two debts of one inode become one if neither is lost or refused, and the later covers the earlier.
- **Cost:** See [J651](J651.md).
- **Test:** `test_another_clusters_watcher_of_an_open_file_holds_no_day` in `tests/client/test_joined_notes.py`.
