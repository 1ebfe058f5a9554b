# P122: after a deletion, the advised cut loses one day's packets and repeats another's

- **Found by** an independent tester of the rule for copies. It is a variant of [P130](P130.md).
- **How it showed:** A capture in binary times had two hosts talking by turns, with 100 packets before midnight and 300 after. Its first day was deleted. A copy of a copy was refused with "Its first 300 packets have been counted", and the advice `editcap IN OUT 1-300`. After that, the second day had 400 packets and the first had none.
- **Cause:** `_safe_cut` in `work/rewritten_copies.py` adds up the fingerprints over all hours, and a fingerprint has only cells. So any 300 packets of steady traffic pass for the first 300, as they do in a mirror tunnel's capture, which has one cell.
- **Fix:** A cut must also be just as long as the longest of the relatives, and end with the same 100 packets as that one.
- **Cost:** No cut is advised once that relative has gone, or after a deletion.
- **Test:** `test_a_copy_of_steady_traffic_is_refused`, in `tests/client/test_copy_histories.py`, and its random histories with one cell.

[One rule for shared packets](../shared-packets.md) has since replaced this fix, and the test follows that rule.
