# T5: `--done` missed a copy that was renamed into place meanwhile

- Found by: an independent tester of the taps and `build`.
- How it showed: It signed off with 20,000 of 21,000 packets.
- Cause: Beside named files it looked only for temporary names, and a listed name that had vanished counted for nothing.
- Fix: It notes the neighbours before sending, lets a vanished name hold the day, and looks until two looks agree.
- Cost: One more listing.
- Test: `test_a_copy_that_gets_its_name_beside_named_files_during_the_send_holds_the_day_back`, `test_a_copy_that_gets_its_name_just_after_a_listing_is_sent_first`, in `tests/client/test_done.py`.
