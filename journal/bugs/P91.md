# P91: after 1970-01-01 is deleted, a copy is acknowledged without its untimed packets

- **Found by** an independent tester of the rule for copies. It is a variant of [P72](P72.md) and [P80](P80.md).
- **How it showed:** A copy of the first 300 packets was sent, and then the original of 400. 1970-01-01 was deleted. A copy of all 400 was acknowledged, and all days together had 370.
- **Cause:** `_is_counted` in `plan/admission.py` adds up the census of the twin, not what its receipt has added. The original added only from packet 300, so 1970 is not asked for the untimed packets before that.
- **Fix:** The two forms [never share packets](../rewritten-copies.md#copies-that-date-packets-1970), so the original is refused, and the longer copy fills 1970 again. `_is_counted` no longer looks at other forms.
- **Cost:** As for [P90](P90.md).
- **Test:** `test_forms_with_and_without_1970_count_once_through_deletions_and_in_any_order_of_receipts`, in `tests/client/test_rewritten_copies.py`. The tester's script passed once it allowed the original to be refused.
