# R220: A narrow gap in an aligned table joins an address to the next cell

- **Found by** an independent tester of the readers. It is a side effect of the fix of [R201](R201.md). 57bde9bf is right, and so is 0.5.0 for the list.
- **How it showed:** Under `src  dst  note`, one row has a single space after its long source, and two spaces inside its note. `@FILE:src` selects that row's destination too, with no note. So it does under `src  dst` if the row has a word after a wide gap. Under `IP  Description`, the row `10.0.0.1 Mail server.  Ask Ann` gets the label `Ask Ann`. The manual says that a chosen column is read alone.
- **Cause:** `Text._words` in `analysis/lists/grid.py` takes any cut at runs of spaces that has the headings' width, so a lost gap and an extra one cancel out. The row is then as wide as its headings, and `Alignment` passes it.
- **Fix:** `Places.cells` in `analysis/lists/places.py` takes the cut only if each cell starts or ends where its heading does, stops before the next heading, and has no other word beside an address.
- **Cost:** A table whose cells have two spaces between them, but are not lined up, is refused if a space inside a cell may move the chosen one or the label.
- **Test:** `test_a_row_whose_cell_is_sure_is_read_whatever_its_width` and `test_a_label_is_whole_however_its_line_is_spaced` in `tests/analysis/test_list_layout.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
