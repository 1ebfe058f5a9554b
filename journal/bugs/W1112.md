# W1112: A watcher with a read-only mount claims nothing

- **Found by** an independent tester.
- **How it showed:** A second cluster got 900 of 1,500 packets. The watcher had said that it could post no claim.
- **Cause:** It shares no writable place with the watcher that removes.
- **Fix:** It had been thought impossible, but a reader may take a shared lock, which every mount of the folder shows. So such a watcher locks one byte of the folder for its claim, and one for each sent file. Any watcher that sees the lock posts the claim, which then stands while its watcher is stopped.
- **Cost:** That disk can't be unmounted while such a watcher runs.
- **What can't be fixed:** A watcher that never ran beside a writing one, or that reads from another machine, has changed nothing that the remover's kernel could show. Its spool is bit for bit that of a tap with one cluster, whose files must go. A helper process could keep the lock, but ends with the container. Refusing to start would stop every read-only tap of one cluster. So the watcher says that its claim is not posted, at its start and whenever that comes about again, and says when another watcher has posted it. It also tells its cluster, and `tap list` shows that. With `--tap` it can't mark inner folders either, so a container that has only one of those must have run its watcher beside it.
- **Test:** `test_files_stay_for_a_watcher_with_a_read_only_mount_and_another_state_folder` and the five after it in `tests/client/test_two_clusters.py`. One of them is the expected failure for what can't be fixed.
