# R144: JSON still drops a mistyped entry under a key of its own

- **Found by** an independent tester of the readers.
- **How it showed:** `{"servers": [{"ip": "10.0.0.1"}], "printers": [{"address": "10.0.1.x"}]}` selects the first address alone, and exits 0. With `ip` for `address` it is refused, as the manual says. It is a variant of R125.
- **Cause:** `_Json` in `analysis/lists/grid.py` keeps only the objects with a key under which some value `starts_with_address`, so the others never reach `_is_entry`.
- **Fix:** A value that is nearly an address marks its key as one of addresses, if the key has a word such as `address`. A version such as `120.0.6099.71` does not. Under any other key, [the last rule of lists](../lists.md#one-last-rule) refuses it.
- **Cost:** None.
- **Test:** `test_a_mistyped_entry_in_json_is_refused` in `tests/analysis/test_list_rules.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
