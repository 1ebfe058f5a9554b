# R205: One line with a tab drops the other lines' labels

Status: open. Rank 2.

- **Found by** an independent tester of the readers. 0.5.0 is right, so it came with the new [reader of lists](../lists.md), though not with its latest fixes.
- **How it showed:** A file of labels like Debian's `/etc/hosts` has `127.0.0.1`, a tab and `localhost`, and then lines such as `10.0.0.1 nas`. All those with a space have no label, and there is no note. A line with a semicolon or a tab among lines with commas loses its label too.
- **Cause:** In `analysis/lists/grid.py`, lines that have only spaces get no vote in `_separator_of`, so one tab decides. The other lines are then one cell each. `_address_words` drops the text after the address, and `_Prefixes` in `analysis/labels.py` passes over a row with no name.
- **Fix:** None yet. In a file of labels, take the text after a lone cell's address for its label, or refuse the line.
- **Test:** `tests/finds/readers/r205_one_tab_drops_the_other_labels.py`.
