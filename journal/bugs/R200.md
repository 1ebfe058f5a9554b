# R200: Rows that are wider than their headings are read from the wrong column

Status: open. Rank 1.

- **Found by** an independent tester of the readers. It is no side effect of a recent fix, and 0.5.0 has it too.
- **How it showed:** R's `write.table`, and pandas' `to_string` and `to_csv(index_label=False)`, put a row's number first and give it no heading. `@FILE:dst` then selects the sources, with no note. So it does in an aligned table whose first column is a date with its time. `0,10.0.0.0,24,100` under `network,prefix_length,vlan` selects one address for 256, and a label comes from the column before `name`. The manual says that a list selects every address that it names, or stops the command.
- **Cause:** `Text._take_header` in `analysis/lists/grid.py` falls back on headings that are narrower than the first row (`wide = ... or titles`), and matches them to the cells from the left. Nothing compares a row's width with theirs. So 24 is taken for a `vlan`, and passed over.
- **Fix:** None yet. Refuse a row with more filled cells than the headings have, wherever a heading decides something: a chosen column, a column of labels, or a number that is passed over. Text after the last column of labels must stay allowed.
- **Test:** `tests/finds/readers/r200_rows_wider_than_their_headings.py`.
