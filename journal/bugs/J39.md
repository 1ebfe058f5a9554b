# J39: two planted bugs were caught only by the luck of a schedule

- **Found by** a review of the project's own records.
- **How it showed:** `answer-before-journal` had been allowed a further complaint, and the test of `restore-takes-the-old-catalog` failed whenever the schedules shifted.
- **Cause:** The test took the first complaint of the first seed that broke, and a lost record can break several promises first.
- **Fix:** Each has a scenario that must pass without the plant, and with it must give the exact complaint. The drawn schedules must give the original complaint too, and are searched until one does.
  The rewrite of `false-progress` was fair. It plants the same false report, no longer falsifies a property that the judge itself reads, and must give the same complaint.
- **Cost:** None.
- **Test:** `tests/simulation/test_plants.py`, and `test_a_planted_loss_of_records_is_caught_as_that` in `tests/simulation/test_schedules.py`.
