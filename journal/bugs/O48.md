# O48: a restore drops a sign-off because of a withdrawal that came before it

Status: open. Rank 3, promise.

- **Found by** an independent tester of restores and upgrades.
- **Promise:** Every sign-off "comes back as it was", and of an old catalog that has been used, a restore adds only the withdrawals "made since" (docs/operations.md).
- **How it shows:** A sign-off is withdrawn and given again. A catalog from in between serves for a moment, and takes one file of another day. After "Restored.", the sign-off is gone. The day waits for a tap that has been told that it signed off, and readers are told that it hasn't.
- **Cause:** `_merge_day` lets any history's withdrawal outweigh another's sign-off. It doesn't ask whether the withdrawal is from before they parted, when both histories have it and the order is known.
- **Suggested fix:** Record each withdrawal's commit, and let only those after the parting outweigh a sign-off.
- **Script:** `tests/finds/operator/o48_restore_drops_a_sign_off.py`
