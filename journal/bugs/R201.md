# R201: Columns that are lined up with spaces or tabs are counted wrongly

- **Found by** an independent tester of the readers. It is no side effect of a recent fix, and 0.5.0 has it too.
- **How it showed:** Under `prefix  name  vlan`, the name `Guest network` gives the label `Guest`. Under `prefix  site  name`, `New York  lab` gives `York lab`. One rule named `old web` makes `@FILE:dst` select that row's source. Where the headings are lined up with two tabs and the longer cells with one, `@FILE:src` selects the destinations, and labels are the owners. None has a note.
- **Cause:** In `analysis/lists/grid.py`, `_take_header` cuts aligned headings at runs of spaces, but `_words` cuts their rows at every space. `_split` makes an empty cell of each further tab. The widths are not compared, as in [R200](R200.md).
- **Fix:** Where a heading picks a column, and the headings are lined up with spaces, a row is cut at runs of spaces if that gives it their width. Any other row is judged as in [R200](R200.md). With tabs, a cell under an empty heading between two others is refused, unless the row has more filled cells than there are headings. [R220](R220.md) narrowed this rule.
- **Cost:** A table that is lined up with a varying number of tabs is refused, not read.
- **Test:** `test_a_label_is_whole_however_its_line_is_spaced` and the tests of R200, in `tests/analysis/test_list_layout.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
