# S6: every kept version is in its day's one record, so etcd swelled

- **Found by** an independent tester of load.
- **How it showed:** Files that kept coming for a published day made a version every 2 s. At 450 versions each etcd held about 480 MiB, and at 1,640 it held 2.1 GiB.
- **Cause:** A day's record listed each kept version, in 190 bytes. Every receipt writes the whole record, and etcd holds its last thousands of writes in memory.
- **Fix:** The record has only the last three snapshots, and those from the last that had all its copies. Older versions lie in keys of their own, 32 to a key, which only a new or expired version writes (`store/layout.py`).
  The record names the range of those versions, so a key that a restore leaves over brings none back. A folder of `build` keeps one record, since its readers take no lock.
  Versions are also paced. Once a day keeps 32 versions, one that nobody asked for waits for a 120th of `keep_versions_s`, or for 10 s without a file. So a day whose files keep coming keeps about 150, and not 1,800.
  From 96 on, one that is asked for waits in the same way, so calling `publish` again and again keeps about 220.
- **Cost:** One more prefix in the catalog. In such a stream a late file is published after up to 30 s, and not 2 s. From 96 versions on, `publish` takes as long.
- **The script** was changed to call `publish` once, and to let the day make its own versions for 1,000 s. Without the fix an etcd reached 701 MiB, at 366 versions. With the pacing alone, 234 MiB, at 61. No run has lasted the hour, and etcd's memory was not measured with repeated calls of `publish`, or with the new keys.
- **Test:** `tests/placement/test_many_versions.py`.
