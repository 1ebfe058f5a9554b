# C95: when nodes share a disk, one slow `PUT` has published captures deleted early

- **Found by** an independent tester of the cluster's core.
- **How it showed:** Three nodes shared a file system with 10 MB to spare. A tap repeated an acknowledged file of 20 MB, and its link stalled for 25 s. The other two nodes called themselves full, and the oldest day lost its captures. With a file system for each node, none was full and none went. docs/placement.md says that files which are still being written "don't make a disk full".
- **Cause:** A variant of [C56](C56.md). `Storage.limits` (`node/storage.py`) leaves out only the node's own claims, so its neighbours count the held file as taken. It is no blob, so no audit calls it garbage. A held file may use half of the reserve, which is up to 2 GiB. By reading, a stalled download's file and a shard that has been begun do the same.
- **Fix:** Each node reports how much its unfinished files hold. Where it has neighbours, that counts as garbage, so nothing goes if there would be room without it (`control/room_maker.py`).
- **Cost:** One field in a node's report. The neighbours still take no uploads while the file is there.
- **Test:** `test_a_whole_file_that_its_sender_has_stalled_costs_no_capture_by_its_neighbours`, in `tests/placement/test_shared_disks.py`. The tester's script passes.
