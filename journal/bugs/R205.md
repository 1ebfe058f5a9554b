# R205: One line with a tab drops the other lines' labels

- **Found by** an independent tester of the readers. 0.5.0 is right, so it came with the new [reader of lists](../lists.md), though not with its latest fixes.
- **How it showed:** A file of labels like Debian's `/etc/hosts` has `127.0.0.1`, a tab and `localhost`, and then lines such as `10.0.0.1 nas`. All those with a space have no label, and there is no note. A line with a semicolon or a tab among lines with commas loses its label too.
- **Cause:** In `analysis/lists/grid.py`, lines that have only spaces get no vote in `_separator_of`, so one tab decides. The other lines are then one cell each. `_address_words` drops the text after the address, and `_Prefixes` in `analysis/labels.py` passes over a row with no name.
- **Fix:** The label of a line that is one cell is all its words but the addresses.
- **Cost:** Such a line's label has all its columns, whichever one the headings name.
- **Test:** `test_a_label_is_whole_however_its_line_is_spaced` in `tests/analysis/test_list_layout.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
