# T120: watchers of two containers' spools with one path share their notes, and one signs the other's tap off

- **Found by** an independent tester of the taps. It is a variant of [T95](T95.md).
- **How it showed:** One user ran `send --watch` on `/proc/A/root/spool`, which held `east`, and on `/proc/B/root/spool`, which held `west`. West's watcher held its sign-off for a half-copied file. East's watcher, on starting, signed off west too, and the day was published as complete with 1,000 of 1,500 packets.
- **Cause:** `SentLog.__init__` in `client/sent_log.py` names the notes by `resolve()`, which reads `/proc/PID/root` as `/`. So a watcher loads the other's unsigned days, and `Watcher._is_finished` sees no file that holds them.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t120_containers_share_notes.py`.
