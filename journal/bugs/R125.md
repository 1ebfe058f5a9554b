# R125: A JSON list drops a mistyped entry without a word

- **Found by** an independent tester of the readers.
- **How it showed:** `["10.0.0.1", "10.0.1.x"]` selects the first address alone, and exits 0. So does `[{"ip": "10.0.0.1"}, {"ip": "10.0.1.x"}]`, and a whole number under `ip`. As lines or as a table, the same entries stop the command.
- **Cause:** `_Json` in `analysis/lists/grid.py` takes each value that has no address for a host's name or a hash, and passes over it. It never asks `_MISTYPED`, as `_Text` does.
- **Fix:** A value or a key that starts as an address does, or a number of an address's size, is an entry like any other, and so is refused. Host names and hashes are still passed over. A column of cells such as `10.0.1.x` holds addresses, in any table.
- **Cost:** None.
- **Test:** `test_a_mistyped_entry_in_json_is_refused` in `tests/analysis/test_list_rules.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
