# C75: a migration that lacked room deleted the captures of a day that had lost a tile

- **Found by** a developer, by reading.
- **How it showed:** In the simulation, a day was migrated and then lost every copy of one tile. The disks were full, so its captures went, and nothing could make the tile again.
- **Cause:** `Migration._let_oldest_go` trusted the day's note of a clean audit. That note is of format 1's copies, 0.5.0 kept it even for a day with a lost tile, and no audit runs during the migration. Ordinary expiry isn't affected, since it also needs a present audit.
- **Fix:** The nodes must first show all copies of the day's newest matrix. Otherwise the next day goes.
- **Cost:** One listing of the day for each try.
- **Test:** `test_a_migrated_day_that_lacks_a_tile_keeps_its_captures_on_full_disks`, in `tests/releases/test_edges.py`.
