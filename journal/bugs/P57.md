# P57: a tap is credited with another's packets if its short copy was rewritten by `editcap`

- **Found by** an independent tester of the fixes to taps and captures. It is a variant of [T46](T46.md).
- **How it showed:** As there, but the files had binary times, and east's short one was a copy by `editcap`. The total is right, and `--tap east` gives 1,050 packets for 1,000.
- **Cause:** `credited` in `plan/credit.py` finds a family by its head, and such a copy may have another.
- **Fix:** A family is found by the head of either form.
- **Cost:** None.
- **Test:** `test_a_short_rewritten_copy_goes_to_the_tap_that_went_on_from_it`, in `tests/build/test_copies.py`.

[One rule for shared packets](../shared-packets.md) has since replaced this fix, and its test has gone with it.
