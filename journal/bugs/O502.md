# O502: After a late file, `archive --from` succeeds without mending lost bytes

- **Found by** an independent tester of the operator's tools. It is a variant of [O422](O422.md). Release 0.7.0 couldn't mend a day at all.
- **How it showed:** An archived day whose captures have gone loses a tile of its bytes and services. A late file makes version 2, whose pass needs that tile. `archive DAY --from` says "took back" and exits 0, but the tile is still lost. `health` stays at 2, and readers of services wait. The only way on is to give them up, which leads to [O501](O501.md). Without the late file, the day is mended.
- **Promise:** docs/archive.md says that `--from` mends a day "as long as each blob is left in the cluster or in the archive".
- **Cause:** `Archiving._held` leaves out a `measured` that is behind the cutoff, so `_mend` in `archive/taking_back.py` copies none of its blobs. `_mended` then keeps the damaged one.
- **Fix:** A lost day tells its `measured` even if that is behind, and the mending copies it. If the archive lacks those blobs, the command fails, unless it has mended packets.
- **Cost:** None.
- **Test:** `test_lost_bytes_are_mended_though_they_lack_a_late_file` in `tests/site/test_archive_damage.py`.
