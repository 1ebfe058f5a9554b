# R302: `diff --so-far` can't reach back past midnight

- **Found by** an independent tester of the readers.
- **How it showed:** `diff 1h --so-far --against 24h` was refused with the advice to give `--so-far`.
- **Cause:** `open_against` opened all days anew, without `so_far`, unless the view had every one.
- **Fix:** It uses `View.beside`, and passes `so_far` on. See [one-look-up](../one-look-up.md).
- **Cost:** None.
- **Test:** `test_a_filling_day_is_set_against_as_much_time_and_says_so` in `tests/analysis/test_one_version.py`.
