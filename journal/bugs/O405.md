# O405: A day doesn't wait for an unlisted tap whose sign-off was withdrawn

- **Found by** an independent tester of the operator's tools.
- **How it showed:** The unlisted tap north signs a day off, and `tap withdraw north DAY` exits 0. The day is published as soon as the listed tap signs off. By the code, its readers are told of north.
- **Promise:** docs/commands.md says of `tap withdraw`: "An unpublished day then waits for the tap again".
- **Cause:** `Day.is_due` in `plan/day.py` looks at the listed taps, and not at `expected_taps`.
- **Fix:** `Day.is_due` goes by `expected_taps`.
- **Cost:** None.
- **Test:** `test_a_day_waits_for_an_unlisted_tap_whose_sign_off_was_withdrawn` in `tests/calls/test_expected_taps.py`.
