# O45: a migration that was short of room deleted the only copies of a published matrix

- **Found by** an independent tester of the fixes to restores and upgrades.
- **How it showed:** A day's matrix did not fit a second time, and a later, small day was migrated. Eleven of the first day's 29 tiles were then gone.
- **Cause:** The fix of [O17](O17.md) let later days go first, and kept the copies of a failed try for the next. Finishing a day deleted the old tiles of all those copies, also of days that had no record yet. No release had this bug.
- **Fix:** Finishing a day deletes only that day's old tiles.
- **Cost:** None.
- **Test:** `test_a_day_that_waits_for_room_keeps_its_old_tiles_while_later_days_go_on`, in `tests/releases/test_edges.py`.
