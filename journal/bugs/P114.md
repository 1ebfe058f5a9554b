# P114: the refusal of a copy says that a day has been deleted, though none has

- **Found by** an independent tester of the rule for copies.
- **How it showed:** A capture with untimed packets was built at 200 packets, and at 400, by when its clock had fallen back to 1970 for a while. A copy of 500 was refused, since "a day has been deleted", with the advice to delete the days of both. Cutting off 400 would have been right.
- **Cause:** The longer original has packets in 1970, so it is no clash, as in [P110](P110.md). `find_clash` in `plan/dated_copies.py` clears `is_all` since it shares more than the clash does, and `Clash.refusal` takes that for a deletion.
- **Fix:** That of [P110](P110.md). The longer original is now the clash.
- **Cost:** As for P110.
- **Test:** `test_a_clock_that_falls_back_to_1970_does_not_hide_a_copy`, in `tests/client/test_copy_histories.py`.

[One rule for shared packets](../shared-packets.md) has since replaced this fix, and the test follows that rule.
