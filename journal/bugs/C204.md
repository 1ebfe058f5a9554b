# C204: on disks that can't hold five more shards, one missing shard passes for a lost capture

Status: the wrong report is fixed. The wait for room is open. Rank 3.

- **Found by** an independent tester of the cluster's core, in a recorded history with small quotas.
- **Promise:** A round outlasts a lost node or leaf, and a missing copy is made again (CORE-8, CORE-9).
- **How it showed:** Six nodes with quotas of 70 MB had one file of 60 MB, and were under a quarter full. One came back with an empty disk. `verify --deep` said that "no copy was found", and `rebuild` that "no copy can be reached", with advice to bring nodes back or send the file again. Five of the six shards were sound. With quotas of 700 MB, both commands succeeded.
  In the recorded history, with every node up, such a day stayed unpublished for four minutes, and `health` gave its one missing copy "about 1 s" until the run ended.
- **Cause:** By reading: `Captures._decoded` writes four fetched shards and the result to the disk, and raises `DiskFull` if they don't fit. That is a kind of `Unavailable`, so the recount takes it for a silent node, and nothing names the lack of room. It is no side effect of a recent fix.
  A disk of a few gigabytes has that room in its reserve, so it needs very small disks or quotas.
- **Fix:** A recount has three answers: the piece, that its bytes are gone, or the obstacle. `verify`, `publish` and `rebuild` now name the full node. See [unknown-answers](../unknown-answers.md).
  The day still waits for a larger `disk_bytes`. Decoding chunk by chunk would need no room, but would use bytes before their shard's checksum is known.
  Holding the four shards in memory would cost every site 128 MiB for each decoding, and doing so only on a full disk would be a second way that hardly ever runs. Neither was built.
- **What a user meets:** Nothing is lost, and published matrices are read as usual. `health` exits 1, and goes on saying that one copy is being made again, in "about 1 s". `verify --deep` fails, and `rebuild` waits, each with "node N is full".
- **Test:** `test_a_lack_of_room_to_decode_a_shard_is_not_called_a_loss`, in `tests/placement/test_room_for_repairs.py`. `tests/finds/core/c204_no_room_to_decode_passes_for_a_loss.py` still shows the wait.
