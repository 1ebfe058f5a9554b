# H10: a `tap withdraw` that a partition held up took back the tap's next sign-off

- **Found by** an independent tester who checked recorded histories under partitions.
- **How it showed:** All taps had signed off, and the day stayed unpublished.
- **Cause:** No call said when it was made, so the coordinator carried out one that had been held up as if it were new.
- **Fix:** Every change has a [stamp](../late-calls.md), and the coordinator keeps what it has decided.
- **Cost:** One more round trip and one more commit for each such call.
- **Test:** `test_a_late_sign_off_or_withdrawal_does_not_undo_the_other`, in `tests/calls/test_late_calls.py`.
