# R122: A JSON object of names and addresses seems to hang

- **Found by** an independent tester of the readers.
- **How it showed:** `@hosts.json` with `{"web0": "10.0.7.3", "web1": ...}` takes 4 s for 500 hosts and a minute for 2,000. The time grows as the square of their number. A table with as many headings is as slow. It is a variant of R112.
- **Cause:** Each key is a headed column, and `headed` in `analysis/lists/ranges.py` tries the headings of every pair of such columns, twice.
- **Fix:** Only a column whose heading may start a range is paired with the others, and the rows of all pairs are gathered in one pass.
- **Cost:** None.
- **Test:** `test_the_headings_of_a_wide_table_are_not_tried_in_pairs` in `tests/analysis/test_list_rules.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
