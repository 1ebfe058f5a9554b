# R125: A JSON list drops a mistyped entry without a word

- **Found by** an independent tester of the readers.
- **How it showed:** `["10.0.0.1", "10.0.1.x"]` selects the first address alone, and exits 0. So does `[{"ip": "10.0.0.1"}, {"ip": "10.0.1.x"}]`, and a whole number under `ip`. As lines or as a table, the same entries stop the command.
- **Cause:** `_Json` in `analysis/lists/grid.py` takes each value that has no address for a host's name or a hash, and passes over it. It never asks `_MISTYPED`, as `_Text` does.
- **Fix:** None yet.
- **Test:** `tests/finds/readers/r125_json_drops_a_mistyped_entry.py`.
