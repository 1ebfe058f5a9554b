# C61: when nodes share a disk, several times more captures go early than need to

- **Found by** an independent tester of the cluster's core.
- **How it showed:** Another program left 9% free on the file system of a `cluster up` of six nodes. Eight of ten published days lost their captures, which left 49% free. With a file system for each node, two days did. With 5% free none went, "since that might make no room", and uploads stayed stopped, though half of the disk held published captures. Plain filling, with no other program, cost four days' captures at a time.
- **Cause:** Each node reports the whole file system's shortfall as its own. `would_make_room` and `shares` (`control/crowding.py`) credit it with only its own part of the bytes that would be freed. So `days_to_go` frees the shortfall once for every node.
- **Fix:** None yet.
- **Test:** `tests/finds/core/c61_shared_disk_expires_too_much.py`.
