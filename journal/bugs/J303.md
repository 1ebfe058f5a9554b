# J303: `--remove-sent` can remove a file that one of two writers is still writing

Status: fixed where the watcher has seen a closed file grow. The rest is open, and its test is expected to fail.

- **Found by** a review of the project's records.
- **How it showed:** In a test, a file that looked closed was removed once a second writer's first file began after its last packet. It takes two writers in one folder, behind a file server that is in neither `/etc/exports` nor `etab`.
- **Cause:** That folder has the same bytes and kernel state as one writer's two files, for any length of time.
- **Fix:** The folder's history does differ: under such a server, files grow although they were closed. A watcher notes that for the tap, for a week. Such a tap's file then stays for a day, unless another begins within a second of its last packet (`client/send/reopening.py`). A busy writer leaves no such pause, so its files go as before. With real programs and a writer that opens its file for each write, release 0.8.0 counted 600 of 900 packets, and now all are counted.
- **What was tried first:** Keeping the latest of each series of names. It was built with a bound: a file stays for a day unless a later one has its name but for the digits. This bug's test passed, and 19 other tests of removal and watching failed, such as the one in which a full spool empties at a start. A tap whose names differ in letters would need room for a day of captures, and a full spool loses packets too. Writers named `eth0` and `eth1` would still be one. So it was not kept.
- **Rejected on paper:** A descriptor or a link keeps the inode, but a server that opens by name no longer finds it. Freeing a sent file's blocks and keeping its name would serve any server. But every tap's folder would hold a day of files of zeros, which other readers could take for captures, and no later write could be shown to continue the capture that was sent.
- **Still open:** The file can go if no watcher has yet seen a closed file of the tap grow, or if the second writer begins within a second of its last packet. It also goes after a day of silence, or if it doesn't fit in the room below. It is a premise that such a writer has finished, since its folder and that folder's history are just those of one writer whose files must go, and no program can tell them apart.
- **Narrowed:** With `--until-archived`, the file stays until its day is in an archive, as long as there is room.
- **Cost:** Such a tap keeps up to 1,000 sent files for a day, in at most a tenth of the disk's free room. A spool that `rsync --append` fills is one too.
- **Tests:** `tests/client/test_reopening.py`. The expected failure is `test_a_silent_writers_file_stays_when_a_second_writer_begins_behind_the_same_file_server` in `tests/client/test_unknowable.py`.
