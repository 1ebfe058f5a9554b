# S6: every kept version is in its day's one record, so etcd swelled

Status: open in part. The record still lists every kept version, and files that come over 10 s apart make a version each. So only `keep_versions_s` bounds it: an hour allows about 360 of those, and a day 8,640. `test_a_days_record_stays_small_however_often_it_is_published` is expected to fail.

- **Found by** an independent tester of load.
- **How it showed:** Files that kept coming for a published day made a version every 2 s. At 450 versions each etcd held about 480 MiB, and at 1,640 it held 2.1 GiB.
- **Cause:** A day's record lists each kept version, in 190 bytes. Every receipt writes the whole record, and etcd holds its last thousands of writes in memory.
- **Fix:** Once a day keeps 32 versions, one that nobody asked for waits for a 120th of `keep_versions_s`, or for 10 s without a file. So a day whose files keep coming keeps about 150, and not 1,800.
  From 96 on, one that is asked for waits in the same way, so calling `publish` again and again keeps about 220.
  Keys of their own for replaced versions would have changed the catalog's format, the merge of a restore and the folders of `build`, and were not tried.
- **Cost:** In such a stream a late file is published after up to 30 s, and not 2 s. From 96 versions on, `publish` takes as long.
- **The script** was changed to call `publish` once, and to let the day make its own versions for 1,000 s. Without the fix an etcd reached 701 MiB, at 366 versions. With it, 234 MiB, at 61. No run has lasted the hour, and etcd's memory was not measured with repeated calls of `publish`.
- **Test:** `tests/placement/test_many_versions.py`.
