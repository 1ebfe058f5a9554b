# R112: A file with thousands of addresses on one line seemed to hang

- **Found by** a developer who read the list reader.
- **How it showed:** One line of 500 addresses took 4.6 s, and the time grew as the cube of their number.
- **Cause:** Each address is a column. Every pair of columns was tested for the headings of a range, against a new set of all columns.
- **Fix:** Only columns that have headings are paired. The same line takes 0.03 s.
- **Cost:** None.
- **Test:** `test_thousands_of_addresses_on_one_line_are_read` in `tests/analysis/test_list_rules.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
