# H20: a `salvage` that a partition held up called off a later `rebuild`

- **Found by** an independent tester who checked recorded histories under partitions.
- **How it showed:** The lost file was sent again, and no new version came.
- **Cause:** No call said when it was made, so the coordinator carried out one that had been held up as if it were new.
- **Fix:** Every change has a [stamp](../late-calls.md), and the coordinator keeps what it has decided.
- **Cost:** One more round trip and one more commit for each such call.
- **Test:** `test_a_late_salvage_does_not_call_a_later_rebuild_off`, in `tests/calls/test_held_between_nodes.py`.
