# H8: a `tap retire` that a partition held up undid a later `tap add`

- **Found by** an independent tester who checked recorded histories under partitions.
- **How it showed:** The tap was no longer listed, and the day that waited for it was published with no note.
- **Cause:** No call said when it was made, so the coordinator carried out one that had been held up as if it were new.
- **Fix:** Every change has a [stamp](../late-calls.md), and the coordinator keeps what it has decided.
- **Cost:** One more round trip and one more commit for each such call.
- **Test:** `test_a_late_retirement_leaves_a_tap_listed`, in `tests/calls/test_late_calls.py`.
