# T1003: A missing disk holds only its own watcher

- **Found by** an independent tester.
- **How it showed:** The other signed off with 93,600 of 172,800 packets.
- **Cause:** It was neither blindness nor a record.
- **Fix:** It is blindness, as is a dangling link. A stopped watcher's disks are asked about in its place.
- **Test:** `test_another_watchers_missing_disk_holds_the_day` in `tests/client/test_several_watchers.py`.
