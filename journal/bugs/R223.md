# R223: A blank cell in an aligned table still moves the others

- **Found by** an independent tester of the readers. It is a variant of [R201](R201.md) and [R200](R200.md), and no side effect of their fixes. 0.5.0 has it too.
- **How it showed:** Under `prefix  name  vlan`, the name `Guest network` gives the label `Guest` if its VLAN is blank. Under `prefix  site  name` with a blank site, it gives `network`. Under `rule  src  dst  gateway`, a row with no rule makes `@FILE:dst` select its gateway, and lose its destination. None has a note.
- **Cause:** A blank and a space inside a cell cancel out, so the row has the headings' width and `Alignment` in `analysis/lists/layout.py` doesn't look at it. A row that is too short passes if the address before the chosen one has a heading such as `src`, though the destination may have moved there.
- **Fix:** The check of [R221](R221.md) refuses a row if its place in the line and the count of its words disagree.
- **Cost:** Such rows are refused, not read, since `Guest network` above a blank may also be two cells with a narrow gap. Tables that are not lined up on the left are [R242](R242.md).
- **Test:** `test_a_row_that_may_have_moved_under_its_headings_is_refused` and `test_a_label_that_may_be_another_column_s_is_refused` in `tests/analysis/test_list_layout.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
