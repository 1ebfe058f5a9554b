# D1211: an entry that was never written made `delete --wrong` hide the right life

Status: fixed.

- **Found by** an independent tester of the fix to [Y1106](Y1106.md), before its release.
- **How it showed:** A run was killed after it had announced a version of a wrong life. The operator chose the right life, and deleted the day as wrong. Readers were then refused both.
- **Cause:** The deletion took the announcement for its life's last entry, whatever its version. No choice had passed over that one, so the chosen life was not spared.
- **Fix:** An announcement takes its place by version, and only it is set aside for its own sake. The written entries are judged without it. To sort alone would have left the case in which the killed run was the last.
- **Test:** `test_an_entry_that_was_never_written_costs_no_chosen_life` in `tests/site/test_deleting.py`.
