# R1304: a lost tile of a table failed every hunt that read its day

- **Found by** a review of the project's records.
- **How it showed:** `hunt` failed for that day, and for the seven after it, until a rebuild. With the captures expired, no rebuild can come.
- **Cause:** It chose the table by the manifest alone, though the links can answer.
- **Fix:** If a part is missing or damaged, and the day still names that table, the hunt begins again with the day's links alone, and says so. Nodes that are only silent fail it as before.
- **The exception:** `--follow` and `--so-far` still wait for the hunted day's own table. A follower would otherwise send the weaker findings, and never hunt that snapshot again.
- **Test:** `test_a_day_whose_table_has_lost_a_tile_is_hunted_by_its_links` in `tests/analysis/test_hunt_figures.py`.
