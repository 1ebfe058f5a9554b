# D1108: `minutes --from` with seconds called a busy time quiet

Status: fixed.

- **Found by** a tester of the table's readers, before its release.
- **How it showed:** `--from 14:03:10 --to 14:03:50` gave no row, and status 0.
- **Cause:** Minutes were picked by their start.
- **Fix:** A minute that the time cuts is given whole, as `rates` does.
- **Test:** `test_a_minute_that_a_time_cuts_is_given_whole`, in `tests/analysis/test_table_edges.py`.
