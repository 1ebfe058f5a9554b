# R63: A label that started with `#` was lost

- Found by: an independent tester of the readers.
- How it showed: `10.0.0.0/24,#ops` labelled nothing, even in quotes or under headings.
- Cause: A last cell that starts with `#` was always a remark, and so was a line that does.
- Fix: In a table of labels, such a cell is a label if its row fills the headings, or if it directly follows the address. A first cell such as `#ops` is refused, since it could be either.
- Cost: A row of labels that starts with its name is made a remark with `# ` and not `#`.
- Test: `test_a_label_may_start_with_a_hash` and `test_a_first_cell_that_may_be_a_label_or_a_remark_is_refused` in `tests/analysis/test_list_extents.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
