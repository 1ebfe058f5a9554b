# R10: A list dropped addresses that lay outside its usual column

- Found by: an independent tester of the readers and exports.
- How it showed: Lists of 6 sources selected 4 or 5: two addresses in a cell, appended lines, a sparse column, JSON values with spaces.
- Cause: A cell's words were spread over the next columns, a column with under half addresses was text, and a short row yielded nothing.
- Fix: A cell is read whole. One cell of addresses alone makes its column one of addresses. A lone cell is read as it is. A short row is refused, and so is one that only mentions an address.
- Cost: See [lists](../lists.md).
- Test: `test_a_list_selects_every_address_that_it_names` and `test_a_list_that_could_lose_or_gain_addresses_is_refused` in `tests/analysis/test_lists.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
