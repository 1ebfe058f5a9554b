# R2: A list dropped the entries whose key or column first appeared late

- Found by: an independent tester of the readers and exports.
- How it showed: A feed with 1,200 IPv4 entries and then 5 IPv6 entries under another key selected 1,200.
- Cause: Columns were classified from the first 1,001 rows.
- Fix: Every row has a say in what a column is.
- Cost: A list is read at least twice. See [lists](../lists.md).
- Test: `test_a_list_selects_every_address_that_it_names` in `tests/analysis/test_lists.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
