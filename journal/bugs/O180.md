# O180: the upgrade from 0.4.0 takes a sound file for a misdated one, if a file that begins alike came between two of its lengths

Rank 2, wrong answer. It is a side effect of the fix of [P129](P129.md), and the refusal is one of the fix of [P160](P160.md).

- **Found by** an independent tester of the operator's tools.
- **Promise:** If a day's captures are kept, the migration "counts them again. If the day was miscounted, it is published as a new version" ([Operations](../../docs/upgrading.md#from-040-or-earlier)). A capture whose day has been deleted counts again ([Taps](../../docs/taps.md#sending-twice-is-safe)).
- **How it showed:** A plain pcap with sound times crosses midnight, and has a packet in the new day's first second. 0.4.0 took it at 170 packets, then a copy of 140 that parts from it after 135, and then the file at 200. If the copy comes first, all that follows is right.
  - The upgrade published 220 packets of 205. The log says that the second day "can't be mended, since not all its captures are kept", though all are. A `rebuild` gave 205.
  - `drill` of the second day fails, since the file "would date packets in another day".
  - After a deletion of the first day, the file is refused, with the advice to delete the second day too. Before the fix of P160 it was taken.
  - The last two also show beside another capture that shares just its first 5 packets, which 0.4.0 counted rightly.
  - Random histories met it in another order too, on a cluster and in `build` folders: the whole file, an early copy, and then one that parts between their ends. There the packets counted twice after a rebuild as well.
- **Cause:** `_crosses_otherwise` in `work/migrating.py` adds up the day's receipts that have the file's first packet and end before its skip. It takes them for shorter lengths of the file, which they need not be. So it adds another capture's packets, or misses those that a longer one has added, and the sum differs from today's.
- **Fix:** Where the sums differ, the file is read again by counting rule 2, which dates packets as format 1 did. It is marked only if a day then gets another number of them (`_is_redated`). To judge only a receipt's own packets wouldn't do, since the misdated one may be among those that it skips.
- **Cost:** The migration reads such a file once more.
- **Test:** `test_a_sound_file_is_not_taken_for_such_a_one_though_a_copy_came_between_its_lengths`, in `tests/releases/test_misdated.py`, on a cluster that 0.4.0 wrote. The tester's script passes in both its forms.
