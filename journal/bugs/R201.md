# R201: Columns that are lined up with spaces or tabs are counted wrongly

Status: open. Rank 2.

- **Found by** an independent tester of the readers. It is no side effect of a recent fix, and 0.5.0 has it too.
- **How it showed:** Under `prefix  name  vlan`, the name `Guest network` gives the label `Guest`. Under `prefix  site  name`, `New York  lab` gives `York lab`. One rule named `old web` makes `@FILE:dst` select that row's source. Where the headings are lined up with two tabs and the longer cells with one, `@FILE:src` selects the destinations, and labels are the owners. None has a note.
- **Cause:** In `analysis/lists/grid.py`, `_take_header` cuts aligned headings at runs of spaces, but `_words` cuts their rows at every space. `_split` makes an empty cell of each further tab. The widths are not compared, as in [R200](R200.md).
- **Fix:** None yet. Cut a row at runs of spaces, or of tabs, if that gives it the headings' width. Otherwise refuse it as in R200. With tabs, it is the headings that are wider.
- **Test:** `tests/finds/readers/r201_aligned_columns_are_cut_at_every_space.py`.
