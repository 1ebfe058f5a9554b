# C95: when nodes share a disk, one slow `PUT` has published captures deleted early

- **Found by** an independent tester of the cluster's core.
- **How it showed:** Three nodes shared a file system with 10 MB to spare. A tap repeated an acknowledged file of 20 MB, and its link stalled for 25 s. The other two nodes called themselves full, and the oldest day lost its captures. With a file system for each node, none was full and none went. docs/placement.md says that files which are still being written "don't make a disk full".
- **Cause:** A variant of [C56](C56.md). `Storage.limits` (`node/storage.py`) leaves out only the node's own claims, so its neighbours count the held file as taken. It is no blob, so no audit calls it garbage. A held file may use half of the reserve, which is up to 2 GiB. By reading, a stalled download's file and a shard that has been begun do the same.
- **Fix:** None yet.
- **Test:** `tests/finds/core/c95_slow_put_on_shared_disk.py`.
