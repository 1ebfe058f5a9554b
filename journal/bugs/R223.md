# R223: A blank cell in an aligned table still moves the others

Status: open. Rank 2.

- **Found by** an independent tester of the readers. It is a variant of [R201](R201.md) and [R200](R200.md), and no side effect of their fixes. 0.5.0 has it too.
- **How it showed:** Under `prefix  name  vlan`, the name `Guest network` gives the label `Guest` if its VLAN is blank. Under `prefix  site  name` with a blank site, it gives `network`. Under `rule  src  dst  gateway`, a row with no rule makes `@FILE:dst` select its gateway, and lose its destination. None has a note.
- **Cause:** A blank and a space inside a cell cancel out, so the row has the headings' width and `Alignment` in `analysis/lists/layout.py` doesn't look at it. A row that is too short passes if the address before the chosen one has a heading such as `src`, though the destination may have moved there.
- **Fix:** None yet. Where the headings are lined up, refuse a row whose chosen cell or label doesn't overlap its heading's place in the line, or whose cut at runs of spaces is narrower than its words and the headings.
- **Test:** `tests/finds/readers/r223_a_blank_in_an_aligned_table_moves_cells.py`.
