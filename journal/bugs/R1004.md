# R1004: `hunt --json` lacked the caveats of its baseline

- **Found by:** a tester, on release 0.10.0.
- **How it showed:** the day before had lost the file of a nightly backup, which then looked new. Only standard error named the gap.
- **Cause:** `hunt` handed the baseline's caveats on only as text.
- **Fix:** it also hands on the caveats themselves, which reach JSON, alerts and Python's `.caveats`. They don't count for status 3.
- **Test:** `test_a_hunt_has_the_doubts_of_its_day_and_of_its_baseline` in `tests/analysis/test_every_caveat.py`.
