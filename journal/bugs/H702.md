# H702: An early copy counts again the packets that another writer dates after midnight

- **Found by** an independent tester of the core. It is a gap in the fix of [H601](H601.md). Release 0.7.0 refuses the overlapping file.
- **How it showed:** Two writers overlapped through midnight, and stamped each packet 20 µs apart. One rotated at midnight. The days were exact. The first day was deleted and filled again, and an early copy of the other writer's file came before the whole one. The two days then had 60,002 packets for 60,000. Without the early copy they were exact.
  Random orders showed one more case, with no deletion. Each writer's early copy ended just at its own midnight, and then the later stamper's whole file came. Three packets counted twice.
- **Promise:** A tap's overlapping files count each packet once, in any order, also if each writer stamps its own (docs/captures.md). A growing file and its finished self count each packet once (docs/taps.md).
- **Cause:** By reading, `_settle` in `plan/admission.py` looks recorded crossings up by the upload's own key, which an early copy doesn't have. `Inquiry._collations` reads nothing in a day to which the upload adds no hours. So the file that has the pairs, in the other day, is never compared.
- **Fix:** In part. An upload takes over the crossings that are known of a beginning which it shares (`of_relatives` in `plan/crossings.py`).
- **Still open:** The second case is what is left of H601: one upload ends at midnight, and what the other adds begins there.
- **Test:** `tests/client/test_overlaps_at_midnight.py`, whose expected failure has that cause.
- **Redefined, and not mended,** by [the rule that counts records](../counting-records.md): the frames still count twice, as two records. Its test has gone.
