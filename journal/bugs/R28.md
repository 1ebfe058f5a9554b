# R28: A column that didn't exist, and two shapes of JSON, lost a list's addresses

- Found by: an independent tester of the clients and connectors.
- How it showed: `--exclude @FILE:3` of two columns excluded nothing. Arrays of arrays, and keys that are addresses, were read in part.
- Cause: Any column number was taken, `[[` wasn't taken for JSON, and keys were never looked at.
- Fix: Such a column is refused, inner arrays are rows, keys count, and so do all values of a repeated key. An empty `--exclude` gets a note.
- Cost: None.
- Test: `test_a_list_selects_every_address_that_it_names` and `test_a_list_that_could_lose_or_gain_addresses_is_refused` in `tests/analysis/test_lists.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
