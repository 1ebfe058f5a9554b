# J303: `--remove-sent` can remove a file that one of two writers is still writing

Status: open. Its test is expected to fail.

- **Found by** a review of the project's records.
- **How it showed:** In a test, a file that looked closed was removed once a second writer's first file began after its last packet. It takes two writers in one folder, behind a file server that is in neither `/etc/exports` nor `etab`.
- **Cause:** That folder has the same bytes and kernel state as one writer's two files, for any length of time.
- **Fix:** None is possible, short of removing nothing. Keeping the latest of each series of names as well was considered again. The two cases can have the same names too, and a copier's `a.pcap`, `b.pcap` would never go ([writers by time](../writers-by-time.md)).
- **What was tried:** That rule was then built, with a bound: a file stays for a day unless a later one has its name but for the digits. This bug's test passed, and 19 other tests of removal and watching failed, such as the one in which a full spool empties at a start. A tap whose names differ in letters would need room for a day of captures, and a full spool loses packets too. Writers named `eth0` and `eth1` would still be one. So it was not kept.
- **Not yet tried:** Freeing a sent file's blocks, and keeping its name and length for a day. A later write could then be sent as an append, which would end [T81](T81.md) too. But `--remove-sent` would leave files of zeros behind, which other readers of the folder could take for captures.
- **Cost:** None.
- **Test:** `test_a_silent_writers_file_stays_when_a_second_writer_begins_behind_the_same_file_server` in `tests/client/test_unknowable.py`.
