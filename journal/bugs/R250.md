# R250: A lined-up table of labels is refused for a later heading that has a space

- **Found by** an independent tester of the readers. It is a side effect of the fix of [R200](R200.md), and a variant of [R221](R221.md), whose cost names only tables that are not lined up. 57bde9bf is right. 0.5.0 joins all the columns.
- **How it showed:** A table laid out as by `dhcp-lease-list` has `MAC  IP  hostname  valid until  manufacturer`. With a maker of two words, such as `Dell Inc.`, `--labels` is refused, though each address and name starts right under its heading. With `valid_until` it is read.
- **Cause:** The row has more words than the line has headings, so `Text._take_header` in `analysis/lists/grid.py` keeps `valid` and `until` apart. `until` starts inside the date, and `Places.texts` in `analysis/lists/places.py` said nothing if any cut split a word, even one after the label.
- **Fix:** `texts` cuts only as far as the end of the picked cells and of the first address.
- **Cost:** None.
- **Test:** `test_what_stands_after_a_lined_up_label_need_not_be_lined_up` in `tests/analysis/test_list_layout.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
