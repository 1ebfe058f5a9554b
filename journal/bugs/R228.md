# R228: Wrapped cells lose their extents if their row is wrapped too

- **Found by** an independent tester of the readers. It is a variant of [R206](R206.md), and no side effect of its fix. 0.5.0 has it too.
- **How it showed:** The row `{"f": [{"v": "10.0.0.0"}, {"v": "10.0.0.255"}]}`, shaped as by BigQuery and with no schema, selects 2 addresses for 256, with no note. With `24` as its second cell it selects one, and so does a row of `VarCharValue` under `Data`.
- **Cause:** `Json._records` in `analysis/lists/documents.py` unwraps cells only in an array directly inside an array.
- **Fix:** In an array, an object whose only key is `f` or `Data`, over an array of wrapped cells, is read as that array. Under any other key such an array may be a list of hosts.
- **Cost:** Such rows get the refusals of bare ones, and their columns are chosen by number, not as `v`.
- **Test:** `test_wrapped_cells_are_read_as_bare_ones` in `tests/analysis/test_list_layout.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
