# O509: A slow `archive --to` erases a withdrawal that another run has archived

- **Found by** an independent tester of the operator's tools.
- **How it showed:** A run is still copying a day when east's sign-off is withdrawn. A second run brings the withdrawal to the archive, whose readers are told. The first run then ends with status 0, and they get no caveat. The script pauses the first run. By the code, the next run mends it, unless the site is lost first.
- **Promise:** docs/archive.md says that an archive keeps a day's caveats, and that a withdrawal stands if either the cluster or the entry has it.
- **Cause:** `copy_days` in `archive/copying.py` lists the versions and the entries once, at its start. `Archive.put_entry` then dates the stale entry after every other.
- **Fix:** An entry is dated when the cluster told of it, by the cluster's clock, and after only those entries that its run had seen. To list again before writing would only have made the race shorter.
- **Cost:** None.
- **Test:** `test_a_slow_run_hides_no_withdrawal_that_a_later_one_has_archived` in `tests/site/test_expired_days.py`.
