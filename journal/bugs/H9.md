# H9: a `token revoke` that a partition held up revoked the new token of that name

- **Found by** an independent tester who checked recorded histories under partitions.
- **How it showed:** A tap's new token vanished, and its watcher exited.
- **Cause:** No call said when it was made, so the coordinator carried out one that had been held up as if it were new.
- **Fix:** Every change has a [stamp](../late-calls.md), and the coordinator keeps what it has decided.
- **Cost:** One more round trip and one more commit for each such call.
- **Test:** `test_a_late_revocation_spares_the_new_token_of_that_name`, in `tests/calls/test_late_calls.py`.
