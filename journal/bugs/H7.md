# H7: a sign-off that a partition held up undid its withdrawal

- **Found by** an independent tester who checked recorded histories under partitions.
- **How it showed:** The day was published as signed off by a tap whose sign-off had been withdrawn.
- **Cause:** No call said when it was made, so the coordinator carried out one that had been held up as if it were new.
- **Fix:** Every change has a [stamp](../late-calls.md), and the coordinator keeps what it has decided.
- **Cost:** One more round trip and one more commit for each such call.
- **Test:** `test_a_late_sign_off_or_withdrawal_does_not_undo_the_other`, in `tests/calls/test_late_calls.py`. `test_a_late_sign_off_does_not_undo_its_withdrawal` has the case of a caller without a stamp, in `tests/calls/test_held_between_nodes.py`.
