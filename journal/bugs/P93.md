# P93: the refusal of a copy says to cut off too few packets, and the rest then counts twice

- **Found by** an independent tester of the rule for copies. It came with the [rule for rewritten copies](../rewritten-copies.md).
- **How it showed:** A folder had the first 60 and the first 300 packets of a capture in binary times, as pcap. Its copy as pcapng was refused, with the advice `editcap IN OUT 1-60`. After that rest was added, the day had 640 packets for 400. The number is also too low if the longest form that was counted is another one, and too high if one of its days has been deleted.
- **Cause:** `_refusal` in `work/rewritten_copies.py` takes the longest capture with the same head and `start` as the first that matches. One of under 100 packets has no `start`, and another form has another.
- **Fix:** The refusal names the longest of all the forms that match. If a deletion has left either file in only some of its days, no number is right, so it advises no cut.
- **Cost:** Every relative is read before the refusal. The number is now [checked against the cells](P130.md).
- **Test:** `test_a_longer_form_is_refused_whichever_came_before` and `test_forms_with_and_without_1970_count_once_through_deletions_and_in_any_order_of_receipts`, in `tests/client/test_rewritten_copies.py`.

[One rule for shared packets](../shared-packets.md) has since replaced this fix, and the test follows that rule.
