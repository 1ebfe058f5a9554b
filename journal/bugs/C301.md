# C301: A capture that is lost before its pass blocks `delete --captures`

- **Found by** an independent tester of the core.
- **How it showed:** After the dead machines were drained, the manual's remedy got only "still being counted", and the alarms never ended.
- **Cause:** A pass let `Uncounted` through without naming the receipts, and the deletion refused any day that owed its bytes.
- **Fix:** A pass reports captures on silent nodes as missing. `delete --captures` goes on if the audits call one lost and no silent node is undrained. It records the lack of bytes in the same commit. See [passes after a loss](../passes-after-a-loss.md).
- **Cost:** None.
- **Test:** `test_the_captures_can_be_deleted_once_the_machines_with_one_have_died` in `tests/simulation/test_table_losses.py`.
