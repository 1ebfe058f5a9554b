# R40: A remark in a spreadsheet's cell of several lines drops the cell's later addresses

- Found by: an independent tester of the readers' fixes.
- How it showed: A quoted cell has `10.0.0.1 # old` on its first line and `10.0.0.2` on its second. The second isn't selected, and nothing is said. 0.5.0 did the same.
- Cause: `analysis/lists/grid.py`, `_split`, joins a cell's lines with a space, so `_cells` takes all that follows the `#` for the remark.
- Fix: A quoted cell keeps its line breaks until its remarks are gone, and each ends with its line.
- Cost: None.
- Test: `test_an_entry_keeps_its_whole_extent` in `tests/analysis/test_lists.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
