# W4: A dashboard's figures come without their caveats

- **Found by** a review of the manual's caveats.
- **How it showed:** `/api/stats` with `skip_missing` gives a range that lacks a day, and nothing says so.
- **Cause:** Only `pin` returned caveats.
- **Fix:** Each answer about packets has `caveats`, as `--json` has. An empty list and a piped CSV have no place for one that wouldn't pass for a row, so commands still tell those on standard error alone.
- **Cost:** Answers about doubtful days are longer.
- **Test:** `test_a_dashboard_gets_the_caveats_with_each_answer` in `tests/console/test_pins.py`.
