# T723: Another tap's hung folder stops a watcher at its next sign-off

Status: ended in 0.10.0 by [one ledger for a tap](../tap-ledger.md). Its test passes, in `tests/client/test_changed_watchers.py`. The rest is as it was written for 0.9.0.

- **Found by** an independent tester of the fixes to watchers. Release 0.8.0 has it only at a watcher's start, by reading. A running one stops since the second fix of [J651](J651.md).
- **How it showed:** One host had a watcher for each of two taps. West's folder was on a file server, and east's on a local disk. The server hung. At its next sign-off, east's watcher stopped without a word: it signed nothing off and sent no more files until the server came back. It doesn't scan meanwhile either, so a ring buffer's files would go unseen.
- **Promise:** docs/taps.md says that if a folder can't be read, the watcher says so and carries on with the rest. East's watcher was never given west's folder.
- **Cause:** Before a sign-off, `join_holds` in `client/spool/holds.py` looks up the folder of every debt in all other notes of the host, on the main thread. A running watcher nearly always has a debt, for its newest file. The folders from which stopped watchers once sent are looked up too.
- **Fix:** The second fix of J651 is undone, so a running watcher no longer reads other notes.
- **Still open:** A start still waits for the hung folder, as in release 0.8.0. It is left to try to judge another tap's debt by its noted identity and paths alone, though that can't follow a link.
- **Test:** `test_a_watcher_touches_no_other_taps_folder_since_that_may_hang` in `tests/client/test_joined_notes.py`. One case is expected to fail.
