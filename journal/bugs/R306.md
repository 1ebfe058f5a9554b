# R306: With `so_far=True`, Python warns of nothing

- **Found by** an independent tester of the readers.
- **How it showed:** Neither a gap nor a missing day gave a warning.
- **Cause:** `Day._announced` dropped every caveat. `hunt --follow` did the same for a filling day.
- **Fix:** Both use `View.warnings`, which leaves out only the snapshot's own line, and the sign-offs that a filling day awaits.
- **Cost:** More warnings.
- **Test:** `test_python_warns_of_all_but_what_so_far_asks_for` in `tests/analysis/test_one_version.py`.
