# K1040: One host of a tap signs off for all

- **Found by** the project's own records.
- **How it showed:** Half of a day passed for the whole.
- **Cause:** The cluster took any watcher's word for its tap.
- **Fix:** Each ledger that has reported must sign: see [positive-proof.md](../positive-proof.md). For one that never reached the cluster, a declared writer without a file is a caveat.
- **Cost:** A ledger that has ended for good holds its tap's sign-offs until it is retired.
- **Test:** `test_a_day_waits_for_each_ledger_of_its_tap` in `tests/client/test_several_watchers.py`, and `tests/client/test_spool_histories.py`.
