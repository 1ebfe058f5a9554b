# T120: watchers of two containers' spools with one path share their notes, and one signs the other's tap off

- **Found by** an independent tester of the taps. It is a variant of [T95](T95.md).
- **How it showed:** One user ran `send --watch` on `/proc/A/root/spool`, which held `east`, and on `/proc/B/root/spool`, which held `west`. West's watcher held its sign-off for a half-copied file. East's watcher, on starting, signed off west too, and the day was published as complete with 1,000 of 1,500 packets. With a token for each tap, east's watcher sends nothing and exits after 30 s, since its sign-off for west is denied.
- **Cause:** `SentLog.__init__` in `client/sent_log.py` names the notes by `resolve()`, which reads `/proc/PID/root` as `/`. So a watcher loads the other's unsigned days, and `Watcher._is_finished` sees no file that holds them.
- **Fix:** The notes are named by `real_path` ([R95](R95.md)), which keeps `/proc/PID/root`. Other paths give the names that they always did.
- **Cost:** A watcher of such a path starts with new notes once after the upgrade, and whenever the PID changes. It then sends its files again, which counts nothing twice.
- **Test:** `test_a_watcher_does_not_sign_off_the_tap_of_another_containers_spool`, in `tests/client/test_containers.py`.
