# R36: An address, a dash and the next column's number were read as a range

- Found by: an independent tester of the clients and connectors.
- How it showed: `10.0.0.1 - 25 attempts` selected 25 addresses.
- Cause: The space around every dash was removed.
- Fix: A spaced dash joins only two whole addresses. A number that could end a short range is refused.
- Cost: `10.0.0.1 - 25` must be written without spaces.
- Test: `test_a_list_that_could_lose_or_gain_addresses_is_refused` in `tests/analysis/test_lists.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
