# J35: two seeds of the simulation passed only by the luck of their schedules

- **Found by** a review of the project's own records.
- **How it showed:** Seed 30042 of `losses` had failed, and passed once another fix shifted its schedule. The only test of the salvage that replaced a sound snapshot was one seed too.
- **Cause:** The simulated operator deleted a day while a rebuild was owed. The product's refusal was right.
- **Fix:** The operator waits for the rebuild, within the same limit for recovery. Both cases are scenarios that wait for conditions, and the salvage's also runs with its guard taken out, which must break a promise.
- **Cost:** None.
- **Test:** `test_a_day_is_not_deleted_while_a_rebuild_is_owed_and_the_operator_waits_for_that` and `salvage_just_after_the_snapshot_was_out_of_reach`, in `tests/simulation/test_plants.py`.
