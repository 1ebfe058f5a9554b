# O404: Once a dead tap is retired, a day that lacks all its packets reads as whole in its next version

- **Found by** an independent tester of the operator's tools.
- **How it showed:** A day is published with nothing from the listed tap west, and readers are told "no sign-off from west". West is later retired, which `health` advises. The caveat stays until `rebuild` makes another version. That has the same cells and no caveat. By the code, a late file of any other tap does the same. It takes no fault.
- **Promise:** docs/caveats.md tells readers if "a listed tap had not signed the day off". `tap retire` only stops the waiting. A day that is taken back from an archive does keep such a tap.
- **Cause:** `Runner.run` in `control/rounds/runner.py` takes the expected taps from today's list and `Day.own_taps`. A publication doesn't add its unsigned taps to those, and a tap that sent nothing has no gap either.
- **Fix:** `Day.expected_taps` includes the taps that the day's first publication lacked, which 0.7.0 stored too. `send --done` clears one that was listed by mistake.
- **Cost:** None.
- **Test:** `test_a_tap_that_a_day_was_published_without_is_named_after_it_is_retired` in `tests/calls/test_expected_taps.py`.
