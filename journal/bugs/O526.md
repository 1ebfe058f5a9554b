# O526: Bytes that are lost with a capture aren't mended, and the archive's are then hidden

- **Found by** an independent tester of the fixes to the archive, restores and full disks. It is a variant of [O508](O508.md) and [O501](O501.md). Release 0.7.0 couldn't mend a day at all.
- **How it showed:** An archived day loses a tile of its bytes and services, and a kept capture, but not that capture's leaves. The cluster makes the packets' matrix again by itself, as version 2, whose bytes wait for the lost capture. `archive DAY --from` exits 0 with "The cluster had 1 day already". `health` advises `delete DAY --captures`. After the next `archive --to`, neither the cluster nor the archive gives the day's bytes or services, except the archive with `--version 1`. If the leaves are lost too, the day is mended whole.
- **Promise:** docs/archive.md says that `--from` mends a day "as long as each blob is left in the cluster or in the archive", and that the archive keeps bytes "even if the cluster loses its own".
- **Cause:** By reading: the round that makes the day again drops its `measured`, so no blob of a matrix is missing any more, and `Redundancy._needs_archive` is false. `_with_archived_bytes` in `archive/copying.py` asks for the same manifest, and not for the same receipts.
- **Suggested fix:** Let both commands use an entry's bytes for any version with the same receipts. Keep a day's `measured` if a capture that would make it again is lost.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o526_bytes_lost_with_a_capture_are_not_mended_but_hidden.py`.
