# J52: three fixes from reading had no test

- **Found by** a review of the project's own records, which undid them and saw no test fail.
- **Fix:** Each has a test that fails when its fix is undone.
- **Test:** `test_copies_are_restored_while_the_journal_cannot_be_written_and_nothing_is_deleted` in `tests/simulation/test_busy_coordinator.py`, `tests/records/test_empty_orphans.py` for the receipt of format 1,
  and `test_a_stripe_may_not_name_a_slot_twice` in `tests/upload/test_assembly.py`.
