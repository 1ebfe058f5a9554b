# O116: a restore takes appends for lost that the old catalog's matrix has

- **Found by** a developer, who tried a lead from a review of the restore in the simulation.
- **How it showed:** The old catalog compacts appends from before the parting, publishes the day and lets its captures go. The restore says that those appends can't be taken in, and needs `--without`, which marks a whole day.
- **Cause:** The old catalog's matrix stands, and every receipt of the lost history was offered to it, since an epoch doesn't show that a receipt was committed before they parted. An append can't be compared with a longer capture that is gone.
- **Fix:** The shared record of [O95](O95.md) says how many receipts both had. Those aren't offered.
- **Cost:** None.
- **Test:** `test_appends_that_the_old_catalog_has_compacted_and_let_go_are_not_taken_for_lost`, in `tests/simulation/test_restored_appends.py`.
