# O115: a restore goes back to a snapshot that an old catalog has replaced and deleted

- **Found by** a developer, who tried a lead from a review of the restore in the simulation.
- **How it showed:** Only the old catalog changes a day after they part. It deletes the snapshot before, which listed the day's receipts. The restore takes that one, so it can't read the day's receipts or add the old catalog's file.
- **Cause:** The first history's day stood even where the other's was simply its successor.
- **Fix:** The batches that all histories name give records that all of them once had. If one history's day is still that record, and another has added the day up since, the other's stands.
- **Cost:** The restore replays the shared batches once more. If both have changed the day, or checkpoints have replaced the shared batches, the first still stands, and the restore names what it can't read.
- **Test:** `test_a_day_that_only_the_old_catalog_has_changed_needs_none_of_its_replaced_lists`, in `tests/simulation/test_restored_appends.py`.
