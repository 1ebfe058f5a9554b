# O180: the upgrade from 0.4.0 takes a sound file for a misdated one, if a file that begins alike came between two of its lengths

Status: open. Rank 2, wrong answer. It is a side effect of the fix of [P129](P129.md), and the refusal is one of the fix of [P160](P160.md).

- **Found by** an independent tester of the operator's tools.
- **Promise:** If a day's captures are kept, the migration "counts them again. If the day was miscounted, it is published as a new version" ([Operations](../../docs/operations.md#upgrading-from-040-or-earlier)). A capture whose day has been deleted counts again ([Taps](../../docs/taps.md#sending-twice-is-safe)).
- **How it showed:** A plain pcap with sound times crosses midnight, and has a packet in the new day's first second. 0.4.0 took it at 170 packets, then a copy of 140 that parts from it after 135, and then the file at 200. If the copy comes first, all that follows is right.
  - The upgrade published 220 packets of 205. The log says that the second day "can't be mended, since not all its captures are kept", though all are. A `rebuild` gave 205.
  - `drill` of the second day fails, since the file "would date packets in another day".
  - After a deletion of the first day, the file is refused, with the advice to delete the second day too. Before the fix of P160 it was taken.
  - The last two also show beside another capture that shares just its first 5 packets, which 0.4.0 counted rightly.
  - Random histories met it in another order too, on a cluster and in `build` folders: the whole file, an early copy, and then one that parts between their ends. There the packets counted twice after a rebuild as well.
- **Cause:** `_crosses_otherwise` in `work/migrating.py` adds up the day's receipts that have the file's first packet and end before its skip. It takes them for shorter lengths of the file, which they need not be. So it adds another capture's packets, or misses those that a longer one has added, and the sum differs from today's.
- **Fix:** None yet. Judge only the receipt's own packets: compare its old hours with today's count after its skip, which `sums_before` gives, as in `_strays`. Or mark a file only if the sums differ and it has a fraction of a whole second or more.
- **Test:** `tests/finds/operator/o180_sound_file_passes_for_misdated.py`, also with `--twin`. It needs 0.4.0 in `$HYPERSUM_OLD`.
