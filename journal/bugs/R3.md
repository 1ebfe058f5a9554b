# R3: A list's column of lengths or masks was ignored

- Found by: an independent tester of the readers and exports.
- How it showed: Six ordinary tables of two /24s selected 1 source or none, for 40.
- Cause: Only the next column was looked at, one odd row ruled it out, and choosing a column dropped it.
- Fix: The column is found by its heading anywhere in the row, and is applied or refused row by row, also when a column is chosen. Unheaded numbers that mostly fit as lengths are refused.
- Cost: See [lists](../lists.md).
- Test: `test_a_list_selects_every_address_that_it_names` and `test_a_list_that_could_lose_or_gain_addresses_is_refused` in `tests/analysis/test_lists.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
