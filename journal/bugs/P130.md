# P130: the cut that a refusal advises drops packets that were never counted

- **Found by** an independent tester of the rule for copies, as a lead. A property test reproduced it.
- **How it showed:** A capture in binary times had 300 packets. A copy of a copy had the first 250 of them, and then 150 others. It was refused with the advice `editcap IN OUT 1-300`, which drops 50 packets that no day has.
- **Cause:** The advice took the other file's length, though only 100 packets had been compared, or none if that file had gone.
- **Fix:** `_safe_cut` in `work/rewritten_copies.py` adds up what the days have added of the upload's relatives. It advises a cut only if the upload's first so many packets have the same fingerprint. The advice to delete days now says that all their files are needed.
- **Cost:** One piece of a refused upload is counted again. A verdict has `added` in place of `partial` and `dated`.
- **Test:** `test_a_longer_copy_is_refused`, in `tests/client/test_copy_histories.py`.

[One rule for shared packets](../shared-packets.md) has since replaced this fix, and the test follows that rule.
