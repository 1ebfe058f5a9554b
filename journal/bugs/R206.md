# R206: Rows of wrapped cells lose their extents if they have no headings

- **Found by** an independent tester of the readers. It is a variant of [R195](R195.md), and no side effect of its fix.
- **How it showed:** The row `[{"stringValue": "10.0.0.0"}, {"stringValue": "10.0.0.255"}]`, shaped as by the Data API of Amazon RDS, selects 2 addresses for 256, with no note. With `{"longValue": 24}` as its second cell, it selects one. With bare cells, the first is read whole and the second is refused.
- **Cause:** `Json._records` in `analysis/lists/documents.py` makes a row only of an array's plain values. Each wrapped cell becomes a row by itself, and only headings would have stopped that.
- **Fix:** In an array inside an array, a cell whose only key names a type, such as `v`, `S` or `stringValue`, is unwrapped before the row is made.
- **Cost:** Such a key can't be chosen as a column. Its number can.
- **Test:** `test_wrapped_cells_are_read_as_bare_ones` in `tests/analysis/test_list_layout.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
