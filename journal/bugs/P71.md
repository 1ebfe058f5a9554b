# P71: after a short `editcap` copy and its whole original, a longer copy adds untimed packets again

- **Found by** an independent tester of the clients and connectors. It is a variant of [P50](P50.md), with the original sent whole.
- **How it showed:** Every tenth of 1,000 packets had no time. A copy of the first 200, the original, and a copy of the first 800 gave 1,060.
- **Cause:** `_has_only_untimed` in `plan/admission.py` needs originals that have added everything from packet 0. This one added from 200, since the short copy had the rest. So 1970 takes all that its own ledger lacks.
- **Fix:** The two forms [never share packets](../rewritten-copies.md#copies-that-date-packets-1970), so the original is refused, and the longer copy goes on from the short one.
- **Cost:** As for [P90](P90.md).
- **Test:** `test_a_copy_goes_on_from_an_earlier_copy_though_their_original_came_between`, in `tests/build/test_copies.py`.
