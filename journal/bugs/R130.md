# R130: A row was skipped for its first cell

- **Found by** an independent tester of the readers, as a lead.
- **How it showed:** Under `name,ip`, the rows `unaddressed,10.0.0.2`, `#1 floor,10.0.0.2` and `//nas/a,10.0.0.2` were left out, with no note.
- **Cause:** `analysis/lists/grid.py` took the first for a row of an export, and the others for remarks, whatever their other cells held.
- **Fix:** A row of `unaddressed` is skipped only if it has no address. A line whose first cell is glued to `#` or `//`, and which has an address in a later cell, is refused. Between spaces that holds only for a number or a path, since such a row can't be told from a sentence.
- **Cost:** A row that is commented out as `#old,10.0.0.9` needs a space after the `#`.
- **Test:** `test_a_row_that_may_be_a_remark_is_refused` and `test_a_plain_table_is_read_whole` in `tests/analysis/test_list_rules.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
