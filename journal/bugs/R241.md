# R241: A row's only address is taken for the chosen first column

- **Found by** a developer, who compared generated tables with what they meant. It is no side effect of a recent fix.
- **How it showed:** Under `dst,src`, if every row was like `,10.0.1.7`, `@FILE:dst` selected the sources, with no note. So it did for any row of an aligned table that had only its source.
- **Cause:** A separator at the start of a line has no vote, so the file is cut at spaces and the empty cell leaves no trace. `Alignment` in `analysis/lists/layout.py` passed every row of one cell.
- **Fix:** If the first of several headings is chosen, a lone cell is refused if a separator comes before it, or it is lined up under another heading.
- **Cost:** Such rows are refused, not passed over.
- **Test:** `test_a_row_that_may_have_moved_under_its_headings_is_refused` in `tests/analysis/test_list_layout.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
