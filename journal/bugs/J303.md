# J303: `--remove-sent` can remove a file that one of two writers is still writing

Status: fixed for a tap whose writers are declared, within a bound on room. The rest is a premise, and its test is expected to fail.

- **Found by** a review of the project's records.
- **How it showed:** In a test, a file that looked closed was removed once a second writer's first file began after its last packet. It takes two writers in one folder, behind a file server that is in neither `/etc/exports` nor `etab`.
- **Cause:** That folder has the same bytes and kernel state as one writer's two files, for any length of time.
- **Fix:** Only the operator's word can tell, and `tap add --writers N` already is that word. The reply to a watcher's report brings it, and no file is known to be finished before that reply. A file is finished once N files cover one later moment, since its writer must have written one of them (`all_writing_s`). An open file counts as far as its last acknowledged packet, since a server may still hold a writer's earlier file, and as far as now once it has been idle for five minutes. The files of the ledger's other watchers count too, but another ledger's aren't known ([N1302](N1302.md)).
- **Without that word:** Under such a server, files grow although they were closed. A watcher notes that, and then keeps each file that no other follows within a second. It used to let such a file go after a day, and to forget the sign after a week. Both limits are gone for those files.
- **What was tried first:** Keeping the latest of each series of names. It was built with a bound: a file stays for a day unless a later one has its name but for the digits. This bug's test passed, and 19 other tests of removal and watching failed, such as the one in which a full spool empties at a start. A tap whose names differ in letters would need room for a day of captures, and a full spool loses packets too. Writers named `eth0` and `eth1` would still be one. So it was not kept.
- **Rejected on paper:** A descriptor or a link keeps the inode, but a server that opens by name no longer finds it. Freeing a sent file's blocks and keeping its name would serve any server. But every tap's folder would hold a day of files of zeros, which other readers could take for captures, and no later write could be shown to continue the capture that was sent.
- **What can't be fixed:** Two undeclared writers leave the folder and history of one writer, whose files must go. And while a declared writer is silent, each file since may be its own: the number says how many are unfinished, but not which. A spool is finite, so some must go without proof. Those that another follows within a second go first. So the silent writer's file goes only if the other writer rotated within a second of its last packet, or if it and the later files that end in a pause don't fit in the room below. A tap for each writer has neither limit.
- **Cost:** A tap with fewer writers at work than it has declared keeps up to 1,000 sent files, in a tenth of the room, and says so. So does a tap whose declared writers are on several hosts, and a quiet link whose spool `rsync --append` fills. The room is what the tap's files take plus what is free, so a spool that an outage has filled keeps such a file while it empties.
- **Tests:** `tests/client/test_declared_writers.py` and `test_reopening.py`. The expected failure, for undeclared writers, is in `test_unknowable.py`.
