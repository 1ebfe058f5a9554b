# O40: `tap add` with several names published a day that one of those taps had yet to send

- **Found by** an independent tester of the operator's tools.
- **How it showed:** 39 of 40 taps had signed a day off, and one command listed all 40. The day was published at once, with no note.
- **Cause:** The command made a call for each name. After the first, every listed tap had signed off.
- **Fix:** One call lists or retires them all, in one commit. Taps that are added by separate commands are still listed one by one.
- **Cost:** None.
- **Test:** `test_taps_that_are_added_together_are_waited_for_together`, in `tests/calls/test_outcomes.py`.
