# O47: after a restore, a version's number stands for two matrices, and numbers go down

- **Found by** an independent tester of restores and upgrades.
- **Promise:** When an old catalog has been used, "the versions that it published are replaced by new ones with higher numbers" (docs/operations.md).
- **How it showed:** The old catalog publishes one day as version 1 and another as version 2, each with 500 packets. The lost history had published both as version 1, with 1,000. After "Restored.", both days are at version 1 with 1,000 packets, and stay so. Whoever keeps an export until the day's version rises keeps the short matrix, and has no sign of it.
- **Cause:** `Orphans.take_in` asks for a publication only if `day.published < day.receipts`. That is false if the old catalog took no capture that the lost history lacks. `_merge_day` raises `last_version`, but nothing uses the higher number.
- **Fix:** If another history has used the number of the publication that stands, the restore leaves `last_version` above it. Such a day counts as awaited (`Day.is_outnumbered`), and a round that adds nothing gives it a new number. That needs no captures. `publish` waits for it.
- **Cost:** One round for each such day, and a number may be skipped. For the moment between "Restored." and that round, readers get the right matrix under its old number.
- **Test:** `test_the_matrix_that_stands_gets_a_number_above_those_of_the_side_history` in `tests/simulation/test_side_histories.py`. The tester's script passes unchanged.
