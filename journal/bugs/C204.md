# C204: on disks that can't hold five more shards, one missing shard passes for a lost capture

- **Found by** an independent tester of the cluster's core, in a recorded history with small quotas.
- **Promise:** A round outlasts a lost node or leaf, and a missing copy is made again (CORE-8, CORE-9).
- **How it showed:** Six nodes with quotas of 70 MB had one file of 60 MB, and were under a quarter full. One came back with an empty disk. `verify --deep` said that "no copy was found", and `rebuild` that "no copy can be reached", with advice to bring nodes back or send the file again. Five of the six shards were sound. With quotas of 700 MB, both commands succeeded.
  In the recorded history, with every node up, such a day stayed unpublished for four minutes, and `health` gave its one missing copy "about 1 s" until the run ended.
- **Cause:** By reading: `Captures._decoded` writes four fetched shards and the result to the disk, and raises `DiskFull` if they don't fit. That is a kind of `Unavailable`, so the recount takes it for a silent node, and nothing names the lack of room. It is no side effect of a recent fix.
  A disk of a few gigabytes has that room in its reserve, so it needs very small disks or quotas.
- **Fix:** A recount has three answers: the piece, that its bytes are gone, or the obstacle. `verify`, `publish` and `rebuild` now name the full node. See [unknown-answers](../unknown-answers.md).
  The wait for room ended later. A shard that is fetched or decoded only to be read now lies in memory if the disk can't take it (`store/passing.py`). That is an anonymous file, so the same code writes, checks and reads it. Decoding chunk by chunk would need no room either, but would use bytes before their shard's checksum is known.
- **Cost:** Up to 192 MiB for each of a node's processes, and only on a disk that lacks the room. A download gets none of that, since a stalled reader could keep it, so it still needs a node with room.
- **Tests:** `test_a_lack_of_room_to_decode_a_shard_is_not_called_a_loss` and `test_a_shard_is_made_again_on_a_disk_that_has_room_for_it_alone`, in `tests/placement/test_room_for_repairs.py`. The tester's script passed, and the second test replaces it.
