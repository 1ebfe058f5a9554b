# R39: A table's first row is dropped if its address is mistyped and isn't its first cell

- Found by: an independent tester of the readers' fixes.
- How it showed: Under `name,ip`, a first row `web,10.0.O.1` or `lab,10.0/24` is passed over without a word. The same row lower down stops the command with its line.
- Cause: `analysis/lists/grid.py`, `_is_mistyped`, looks only at `cells[0]`. `_take_header` checks the column of addresses only for host names, and lets any other row stand between the headings and the first address.
- Fix: Rows between the headings and the first address are judged by their cells in the columns of addresses. So is a first row that would pass for the headings.
- Cost: A second row of headings needs a `#`.
- Test: `test_an_entry_whose_extent_is_in_doubt_is_refused` in `tests/analysis/test_lists.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
