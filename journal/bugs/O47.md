# O47: after a restore, a version's number stands for two matrices, and numbers go down

Status: open. Rank 3, promise.

- **Found by** an independent tester of restores and upgrades.
- **Promise:** When an old catalog has been used, "the versions that it published are replaced by new ones with higher numbers" (docs/operations.md).
- **How it shows:** The old catalog publishes one day as version 1 and another as version 2, each with 500 packets. The lost history had published both as version 1, with 1,000. After "Restored.", both days are at version 1 with 1,000 packets, and stay so. Whoever keeps an export until the day's version rises keeps the short matrix, and has no sign of it.
- **Cause:** `Orphans.take_in` asks for a publication only if `day.published < day.receipts`. That is false if the old catalog took no capture that the lost history lacks. `_merge_day` raises `last_version`, but nothing uses the higher number.
- **Suggested fix:** Publish the day again whenever the other history has published since they parted. If its captures have expired, give the matrix that stands a new number.
- **Script:** `tests/finds/operator/o47_restore_reuses_version_numbers.py`
