# R206: Rows of wrapped cells lose their extents if they have no headings

Status: open. Rank 2.

- **Found by** an independent tester of the readers. It is a variant of [R195](R195.md), and no side effect of its fix.
- **How it showed:** The row `[{"stringValue": "10.0.0.0"}, {"stringValue": "10.0.0.255"}]`, shaped as by the Data API of Amazon RDS, selects 2 addresses for 256, with no note. With `{"longValue": 24}` as its second cell, it selects one. With bare cells, the first is read whole and the second is refused.
- **Cause:** `Json._records` in `analysis/lists/documents.py` makes a row only of an array's plain values. Each wrapped cell becomes a row by itself, and only headings would have stopped that.
- **Fix:** None yet. In an array inside an array, unwrap cells that are objects of one key, such as `v` or `stringValue`, before the row is made.
- **Test:** `tests/finds/readers/r206_wrapped_rows_without_headings.py`.
