# T210: while an NFS server restarts, `--remove-sent` removes a file that a tap is still writing

- **Found by** a review of [T184](T184.md)'s fix, and repeated with Linux 6.1's NFS server and client, in User-mode Linux.
- **How it showed:** tcpdump wrote over NFSv3, and the watcher ran on the server and kept its file. The server was stopped for 8 s, with the commands of its service. The watcher removed the file at 150 packets, and the next 100 went nowhere.
- **Cause:** Stopping the server empties `/var/lib/nfs/etab`, which was the only sign of an export. Its clients wait, and then go on with their open files. By reading, the same happens if the watcher starts before the server does.
- **Fix:** A folder that has been seen exported stays so until the process ends. The folders in `/etc/exports` and `/etc/exports.d` count too, whether the server runs or not (`capture/nfs.py`).
- **Cost:** Once an export has been taken away, the watcher must be started again before it removes files there.
- **Test:** `test_a_file_is_kept_while_the_server_restarts`, and the cases with `/etc/exports` of the test before it, in `tests/client/test_nfs_server.py`.
- **Tried, and taken back:** letting a sign count only for as long again as it had lasted. About 60 tests had once failed together as if they had seen a server, though what they saw was never found. But a watcher that was younger than its server's outage then removed a file that was still being written, which loses packets, while a false sign only keeps files. So the tests now look at no real machine (`tests/conftest.py`).
