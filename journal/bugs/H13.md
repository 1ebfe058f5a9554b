# H13: `delete` and `token revoke` exited 1 although they had done their work

- **Found by** an independent tester who checked recorded histories under partitions.
- **How it showed:** The first reply was lost, and the repeat said that there was no such day or token.
- **Cause:** The coordinator could not tell a repeat from a mistake.
- **Fix:** Every change has a [stamp](../late-calls.md), and the coordinator keeps what it has decided. A repeat gets the first outcome, also from the next coordinator.
- **Cost:** One more round trip and one more commit for each such call.
- **Test:** `test_a_repeat_gets_the_first_outcome` and the test after it, in `tests/calls/test_late_calls.py`.
