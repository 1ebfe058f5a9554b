# O48: a restore drops a sign-off because of a withdrawal that came before it

Status: open in part. A restore that joins two histories can drop a sign-off that followed a withdrawal made under 0.5.0. `test_a_withdrawal_of_an_earlier_release_does_not_outweigh_the_sign_off_that_followed_it`, in `tests/simulation/test_side_histories.py`, is expected to fail.

- **Found by** an independent tester of restores and upgrades.
- **Promise:** Every sign-off "comes back as it was", and of an old catalog that has been used, a restore adds only the withdrawals "made since" (docs/operations.md).
- **How it showed:** A sign-off is withdrawn and given again. A catalog from in between serves for a moment, and takes one file of another day. After "Restored.", the sign-off is gone. The day waits for a tap that has been told that it signed off, and readers are told that it hasn't.
- **Cause:** `_merge_day` lets any history's withdrawal outweigh another's sign-off. It doesn't ask whether the withdrawal is from before they parted, when both histories have it and the order is known.
- **Fix:** Each withdrawal gets an id. It outweighs only the sign-off of a history that lacks that id. Commit numbers were not used, since a change doesn't know which commit will carry it. A sign-off that is outweighed is also taken out of the kept manifests, as by any withdrawal.
- **Cost:** A day's record keeps the last four ids of each tap. A withdrawal made under 0.5.0 has none, and still outweighs any sign-off of another history.
- **Test:** `test_a_withdrawal_outweighs_only_a_sign_off_that_did_not_follow_it` in `tests/simulation/test_side_histories.py`. The tester's script passes unchanged.
