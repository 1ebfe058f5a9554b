# T95: of two containers' spools with one path, `send` and `build` pass over the second in silence

- **Found by** an independent tester of the clients and connectors. It is a variant of [T80](T80.md).
- **How it showed:** `send /proc/A/root/spool /proc/B/root/spool --tap east --done DAY` sent 500 of 1,000 packets, signed the day off and exited 0. `build` published 500. Nothing named the second folder.
- **Cause:** `_walk` in `capture/files.py` knows a folder by `resolve()`, which reads `/proc/PID/root` as `/`. So two folders pass for one, and only a link is reported as skipped. The watcher lists its folders in the same way.
- **Fix:** A folder or file is known by its device and inode as well as its real path (`place_of`).
- **Cost:** None.
- **Test:** `test_two_containers_spools_with_one_path_are_both_sent_and_emptied`, in `tests/client/test_containers.py`.
