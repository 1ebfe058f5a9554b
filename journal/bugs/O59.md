# O59: `delete` refused a restored day that had lost its tiles

- **Found by** an independent tester of the fix of O47, by reading.
- **How it showed:** The day's captures had expired, so no round could give it its new number. `delete` said that it had unpublished captures.
- **Cause:** `delete` refused any day for which a version was awaited, and O47's fix made such a day one of those.
- **Fix:** Only unpublished captures and a rebuild hold a deletion up.
- **Cost:** None.
- **Test:** `test_a_day_that_has_lost_its_tiles_can_be_deleted_though_it_is_owed_a_new_number`, in `tests/simulation/test_restored_matrices.py`.
