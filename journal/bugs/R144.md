# R144: JSON still drops a mistyped entry under a key of its own

- **Found by** an independent tester of the readers.
- **How it showed:** `{"servers": [{"ip": "10.0.0.1"}], "printers": [{"address": "10.0.1.x"}]}` selects the first address alone, and exits 0. With `ip` for `address` it is refused, as the manual says. It is a variant of R125.
- **Cause:** `_Json` in `analysis/lists/grid.py` keeps only the objects with a key under which some value `starts_with_address`, so the others never reach `_is_entry`.
- **Fix:** None yet.
- **Test:** `tests/finds/readers/r144_json_drops_a_mistyped_entry_of_another_key.py`.
