# O1007: a watcher replaced an archived day with a part of it

- **Found by:** a tester of 0.10.0.
- **Showed:** A day of two taps was deleted for room. One tap's watcher sent its file again and signed off, and the archive gave 500 of 1,000 packets with no caveat.
- **Cause:** The listed taps' sign-offs were taken for the word that the deleted day was wrong.
- **Fix:** [`delete` says why](../delete-says-why.md), and nothing else replaces a day.
- **Test:** `test_a_day_that_is_deleted_for_room_expires_so_no_late_file_takes_its_place` in `tests/site/test_deleting.py`, and `test_a_late_file_replaces_such_a_day_only_if_it_is_chosen`. The find's script deletes without a home, which is now refused. Its copy names the home, and another copy passes `--unarchived`. Both keep the script's check.
