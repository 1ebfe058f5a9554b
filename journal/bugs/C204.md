# C204: on disks that can't hold five more shards, one missing shard passes for a lost capture

Status: open. Rank 3.

- **Found by** an independent tester of the cluster's core, in a recorded history with small quotas.
- **Promise:** A round outlasts a lost node or leaf, and a missing copy is made again (CORE-8, CORE-9).
- **How it showed:** Six nodes with quotas of 70 MB had one file of 60 MB, and were under a quarter full. One came back with an empty disk. `verify --deep` said that "no copy was found", and `rebuild` that "no copy can be reached", with advice to bring nodes back or send the file again. Five of the six shards were sound. With quotas of 700 MB, both commands succeeded.
  In the recorded history, with every node up, such a day stayed unpublished for four minutes, and `health` gave its one missing copy "about 1 s" until the run ended.
- **Cause:** By reading: `Captures._decoded` writes four fetched shards and the result to the disk, and raises `DiskFull` if they don't fit. That is a kind of `Unavailable`, so the recount takes it for a silent node, and nothing names the lack of room. It is no side effect of a recent fix.
  A disk of a few gigabytes has that room in its reserve, so it needs very small disks or quotas.
- **Fix:** None yet. Let `DiskFull` through the recount, so that the commands name it, and state the least useful `disk_bytes`. Decoding chunk by chunk would need no such room.
- **Why it is open:** Both ways were read through, and neither was built. A recount's answer (`on_count_stored`) is a piece or nothing, so naming the cause changes a message between nodes, and would mend no copy. Decoding chunk by chunk would use bytes before their shard's checksum is known, so `Captures._decoded` would need a new way to drop a damaged shard and start again. No data is lost meanwhile, and a larger `disk_bytes` avoids it.
- **Test:** `tests/finds/core/c204_no_room_to_decode_passes_for_a_loss.py`.
