# R26: A table loses a row if a cell before its address starts with `#`

Status: open. Rank 1, wrong answer.

- Found by: an independent tester of the clients and connectors.
- Promise: READ-5.
- How it shows: A spreadsheet's `#N/A`, or a ticket such as `#12`, stands in a column before the addresses. Three tables of three rows each select two, with no note. The row is lost if it is the first, or if the row before it has an empty cell, and is otherwise kept.
- Cause: `_cells` in `analysis/lists.py` takes a cell that starts with `#` or `//` for a remark, and drops the rest of the line. The fast path of `_text_rows` doesn't, so the result depends on the row before. A first row that has lost its address then passes for the heading.
- Suggested fix: In a table with a separator, let a remark begin only at the start of a line or after an address, on both paths. Refuse a row that has fewer cells than the address column needs.
- Script: `tests/finds/readers/r26_list_drops_rows_after_a_hash.py`.
