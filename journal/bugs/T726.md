# T726: A stopped watcher's notes hold nothing while another watcher reads them

Status: ended in 0.10.0 by [one ledger for a tap](../tap-ledger.md). Its test passes, in `tests/client/test_changed_watchers.py`. The rest is as it was written for 0.9.0.

- **Found by** an independent tester of the fixes to watchers. It is a gap in the fix of [T708](T708.md). Release 0.8.0 never takes these holds.
- **How it showed:** Six taps of one host had left a spare spool, each with a file that lacked 500 packets. All rotated at midnight. In three runs, one, two and four of their watchers signed the short day off, and readers were told nothing of those taps. When they rotated two seconds apart, all held the day. The stopped notes had 2,000 sent files. With none, the race was not seen in one run.
- **Promise:** docs/taps.md says that when a tap gets another folder and the old one stays, the watcher holds the days of the old folder's lost or unsent files, if the old watcher has stopped.
- **Cause:** `_other_notes` in `client/spool/notes_file.py` takes an exclusive lock to read, and doesn't wait. Notes that another reader has locked pass for a running watcher's. Every watcher of a host reads all notes before its sign-off, so they meet just after midnight.
- **Still open:** The fix of T708 is undone, so watchers no longer read other notes at midnight, and T708 is open again. Watchers that start together can still meet in this way. It is left to try to have readers take turns under one lock for the notes' folder.
- **Test:** `test_a_stopped_watchers_notes_hold_their_tap_while_another_watcher_reads_them` in `tests/client/test_joined_notes.py` is expected to fail.
