# R220: A narrow gap in an aligned table joins an address to the next cell

Status: open. Rank 2.

- **Found by** an independent tester of the readers. It is a side effect of the fix of [R201](R201.md). 57bde9bf is right, and so is 0.5.0 for the list.
- **How it showed:** Under `src  dst  note`, one row has a single space after its long source, and two spaces inside its note. `@FILE:src` selects that row's destination too, with no note. So it does under `src  dst` if the row has a word after a wide gap. Under `IP  Description`, the row `10.0.0.1 Mail server.  Ask Ann` gets the label `Ask Ann`. The manual says that a chosen column is read alone.
- **Cause:** `Text._words` in `analysis/lists/grid.py` takes any cut at runs of spaces that has the headings' width, so a lost gap and an extra one cancel out. The row is then as wide as its headings, and `Alignment` passes it.
- **Fix:** None yet. Don't take that cut if a cell has another word after an address, unless its cells start where the headings do.
- **Test:** `tests/finds/readers/r220_aligned_cut_joins_an_address_to_its_neighbour.py`.
