# R200: Rows that are wider than their headings are read from the wrong column

- **Found by** an independent tester of the readers. It is no side effect of a recent fix, and 0.5.0 has it too.
- **How it showed:** R's `write.table`, and pandas' `to_string` and `to_csv(index_label=False)`, put a row's number first and give it no heading. `@FILE:dst` then selects the sources, with no note. So it does in an aligned table whose first column is a date with its time. `0,10.0.0.0,24,100` under `network,prefix_length,vlan` selects one address for 256, and a label comes from the column before `name`. The manual says that a list selects every address that it names, or stops the command.
- **Cause:** `Text._take_header` in `analysis/lists/grid.py` falls back on headings that are narrower than the first row (`wide = ... or titles`), and matches them to the cells from the left. Nothing compares a row's width with theirs. So 24 is taken for a `vlan`, and passed over.
- **Fix:** `Alignment` in `analysis/lists/layout.py` looks at each row that is not as wide as its headings, if those name a chosen column, labels or an extent. It refuses the row if another address may be the chosen one, if its address stands under another heading than its own, or if its label may have moved. Between spaces, a row that lacks a cell is checked too. [R221](R221.md) narrowed this rule.
- **Cost:** Such tables are refused, not read. So is a sound row with more words than headings, if an address follows the chosen one or text stands before its label. In one run, a feed of 50,000 rows took a quarter longer.
- **Test:** `test_a_row_that_may_have_moved_under_its_headings_is_refused`, `test_a_label_that_may_be_another_column_s_is_refused` and `test_a_row_whose_cell_is_sure_is_read_whatever_its_width` in `tests/analysis/test_list_layout.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
