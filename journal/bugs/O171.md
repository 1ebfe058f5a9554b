# O171: in a day that had once been deleted, the upgrade from 0.4.0 loses a packet, or counts it twice

Rank 2, loss. It is what the fix of [P129](P129.md) leaves, and no side effect.

- **Found by** an independent tester of the operator's tools.
- **Promise:** "Every published matrix counts each acknowledged packet exactly once" (promise P2).
- **How it showed:** The 121st packet of a file has the second 23:59:59 and 1,000,000 microseconds. One of its two days had been deleted before, with another file. With 999,999 microseconds the first case is exact.
  - The first day had been deleted, 0.4.0 takes the file at 110 and 200 packets, and the second day's captures expire. The upgrade alone takes the two days from 200 packets to 199. Known issues names no such loss.
  - The second day had been deleted, and the lengths are 110, 121 and 150. The upgrade takes 150 packets to 151.
  - The first day had been deleted, and 0.4.0 takes 121 packets. This release takes the file at 150, and the days have 151.
- **Cause:** `_crosses_otherwise` in `work/migrating.py` gives up if `own.skipped and day.deleted`, and `judge` in `plan/admission.py` skips `_require_only_new` if any day was ever deleted. Neither asks whether the deletion came before the file.
- **Fix:** [P161](P161.md) takes the first exception away, which mends the first two cases. For the third, `_require_only_new` is asked after a deletion too, and leaves out only a deleted day that takes the file's earlier packets again.
- **Cost:** The grown file needs the cut that [P129](P129.md) names.
- **Test:** That of P161, and `test_a_file_does_not_bring_such_a_packet_into_a_day_without_its_receipt` in `tests/releases/test_misdated.py`, which gives an archive's day a tombstone. All three cases were run again on clusters that 0.4.0 wrote.
