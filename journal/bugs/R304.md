# R304: The console's `drill` depends on an earlier call

- **Found by** an independent tester of the readers.
- **How it showed:** An hour's drill gave the whole day, after somebody's call over a range with missing days.
- **Cause:** A tap's cached view kept its first caller's skipped days.
- **Fix:** Only the sums are cached, and each call builds its own view. An answer's key has the days as they were asked for.
- **Cost:** None.
- **Test:** `test_a_drill_does_not_depend_on_an_earlier_call` in `tests/console/test_pins.py`.
