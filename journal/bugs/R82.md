# R82: The networks of a registry's delegation file are read as single addresses

- **Found by** an independent tester of the readers' fixes.
- **How it showed:** `apnic|CN|ipv4|1.0.2.0|512|20110414|allocated` selects one address for 512, with no note. So does `1.0.2.0,512`. The manual says that a column which may give a network's size is refused. 0.5.0 read these the same way.
- **Cause:** `Columns._of_lengths` (`analysis/lists/columns.py`) counts sizes only under a heading such as `size`, and these files have no headings. It doesn't matter that each address starts a block of just that size.
- **Fix:** Numbers that fit their addresses as sizes in half of the rows are refused under any heading. They count from 4, or from 128 under a heading or before the address, where small counts would fit by chance.
- **Cost:** Such a file must be converted to prefixes. A short list such as `10.0.0.8,8` needs headings.
- **Test:** `test_what_has_two_readings_is_refused` in `tests/analysis/test_list_rules.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
