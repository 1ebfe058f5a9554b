# H1: a `delete` that a partition held up deleted the day again

- **Found by** an independent tester who checked recorded histories under partitions.
- **How it showed:** The command asked another node and returned. The day was sent again and published, the partition healed, and the new day was gone. A `delete` that had been refused did the same.
- **Cause:** No call said when it was made, so the coordinator carried out one that had been held up as if it were new.
- **Fix:** Every change has a [stamp](../late-calls.md), and the coordinator keeps what it has decided.
- **Cost:** One more round trip and one more commit for each such call.
- **Test:** `test_a_late_delete_spares_the_day_that_replaced_its_own` and `test_a_delete_that_was_refused_stays_refused`, in `tests/calls/test_late_calls.py`.
