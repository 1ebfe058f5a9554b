# O526: Bytes that are lost with a capture aren't mended, and the archive's are then hidden

- **Found by** an independent tester of the fixes to the archive, restores and full disks. It is a variant of [O508](O508.md) and [O501](O501.md). Release 0.7.0 couldn't mend a day at all.
- **How it showed:** An archived day loses a tile of its bytes and services, and a kept capture, but not that capture's leaves. The cluster makes the packets' matrix again by itself, as version 2, whose bytes wait for the lost capture. `archive DAY --from` exits 0 with "The cluster had 1 day already". `health` advises `delete DAY --captures`. After the next `archive --to`, neither the cluster nor the archive gives the day's bytes or services, except the archive with `--version 1`. If the leaves are lost too, the day is mended whole.
- **Promise:** docs/archive.md says that `--from` mends a day "as long as each blob is left in the cluster or in the archive", and that the archive keeps bytes "even if the cluster loses its own".
- **Cause:** The round that makes the day again drops its `measured`, so no blob was missing any more, and `--from` mended only missing blobs. `--to` kept an entry's bytes only for the same manifest.
- **Fix:** An entry's bytes fit any version whose first receipts add the same packets, even once its appends are compacted (`archive/measures.py`). `--to` carries them into a version of the same receipts. `--from` gives them to a day whose own stop short of a capture that is lost or expired, also after `delete --captures`. The passes then add any later files. `health` names that step first.
  To keep the damaged `measured` in the round would not have helped a day that loses the capture just after it.
- **The same mistake:** `--check` dropped such bytes when it mended a tile of packets, and said nothing when the bytes themselves were damaged. It now keeps them, or fails once and names the blob.
- **Cost:** As any mending does, it copies the packets' matrix too.
- **Test:** `test_bytes_that_were_lost_with_a_capture_are_mended` and the two after it, in `tests/site/test_archive_damage.py`.
