# R240: Addresses that move under the heading of labels turn off its check

- **Found by** a developer, who compared generated tables with what they meant. It is no side effect of a recent fix.
- **How it showed:** Under `ip name`, the row `0 10.0.0.1 lab` gave the label `0 lab`, with no note.
- **Cause:** A column of addresses is never that of labels, so none was picked, and `Alignment` in `analysis/lists/layout.py` looked at no row.
- **Fix:** In a file of labels, it looks at the rows if any heading names labels. It also refuses a wide row whose label follows another cell, such as a date, and has no letter in its first word.
- **Cost:** Such tables are refused, not read.
- **Test:** `test_a_label_that_may_be_another_column_s_is_refused` in `tests/analysis/test_list_layout.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
