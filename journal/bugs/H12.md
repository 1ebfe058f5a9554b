# H12: a `publish` or `rebuild` that a partition held up published the day that replaced its own

- **Found by** an independent tester who checked recorded histories under partitions.
- **How it showed:** The day was deleted, its first new file came, and that file alone was published.
- **Cause:** No call said when it was made, so the coordinator carried out one that had been held up as if it were new.
- **Fix:** Every change has a [stamp](../late-calls.md), and the coordinator keeps what it has decided.
- **Cost:** One more round trip and one more commit for each such call.
- **Test:** `test_a_late_request_does_not_publish_the_next_life_of_its_day` and the test after it, in `tests/calls/test_late_calls.py`.
