# H3: a `token create` that a partition held up revived a revoked token

- **Found by** an independent tester who checked recorded histories under partitions.
- **How it showed:** A revoked admin token got 403, and then 200 for good.
- **Cause:** No call said when it was made, so the coordinator carried out one that had been held up as if it were new. A revocation also left no trace.
- **Fix:** Every change has a [stamp](../late-calls.md), and the coordinator keeps what it has decided. The digests of revoked tokens are kept too, and never taken again.
- **Cost:** One more round trip and one more commit for each such call.
- **Test:** `test_a_late_creation_does_not_revive_a_token`, in `tests/calls/test_late_calls.py`.
