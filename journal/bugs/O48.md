# O48: a restore drops a sign-off because of a withdrawal that came before it

Status: open in part. If 0.5.0 ran both histories, an acknowledged sign-off is still dropped. `test_a_sign_off_outlasts_the_withdrawal_before_it_if_an_earlier_release_ran_both_histories` is expected to fail.

- **Found by** an independent tester of restores and upgrades.
- **Promise:** Every sign-off "comes back as it was", and of an old catalog that has been used, a restore adds only the withdrawals "made since" (docs/operations.md).
- **How it showed:** A sign-off is withdrawn and given again. A catalog from in between serves for a moment, and takes one file of another day. After "Restored.", the sign-off is gone. The day waits for a tap that has been told that it signed off, and readers are told that it hasn't.
- **Cause:** `_merge_day` lets any history's withdrawal outweigh another's sign-off. It doesn't ask whether the withdrawal is from before they parted, when both histories have it and the order is known.
- **Fix:** Each withdrawal gets an id. It outweighs only the sign-off of a history that lacks that id. Commit numbers were not used, since a change doesn't know which commit will carry it. A sign-off that is outweighed is also taken out of the kept manifests, as by any withdrawal.
  A withdrawal of 0.5.0 has no id, so the catalog records its last commit before the upgrade. If the other history has that commit, it had the withdrawal too.
- **What can't be done:** If 0.5.0 itself ran a history after they parted, its record of the day is the same whether or not the tap signed off and was withdrawn once more. A sign-off would show in that history's journal, but a second withdrawal alone is acknowledged and changes no record at all, as `test_a_second_withdrawal_leaves_no_trace_in_an_earlier_release` shows. To keep the sign-off would then call a day complete against the operator's last word. So the withdrawal stands, as the manual says, and the day waits for the tap.
- **Cost:** A day's record keeps the last four ids of each tap (see [O118](O118.md)). The catalog has one more record, `upgraded`.
- **Test:** `test_a_withdrawal_outweighs_only_a_sign_off_that_did_not_follow_it` and the one after it, in `tests/simulation/test_side_histories.py`. The tester's script passes unchanged.
