# R26: A table lost a row if a cell before its address started with `#`

- Found by: an independent tester of the clients and connectors.
- How it showed: Tables of three rows with `#N/A` or `#12` in them selected two.
- Cause: Any cell could begin a remark, but not on the fast path.
- Fix: There is one path. A remark begins at the start of a line or after an address. A line that starts with a failed formula is a row, and one that starts with `#12,` is refused.
- Cost: None.
- Test: `test_a_list_selects_every_address_that_it_names` and `test_a_list_that_could_lose_or_gain_addresses_is_refused` in `tests/analysis/test_lists.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
