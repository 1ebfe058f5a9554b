# R27: Entries at the top of a list were passed over as titles

- Found by: an independent tester of the clients and connectors.
- How it showed: `10.*,all`, a URL or a host name was dropped if it came first.
- Cause: Every line before the first plain address was a title.
- Fix: A line that mentions an address, starts like one, or has a host name in the column of addresses is refused. Invisible characters are dropped.
- Cost: None.
- Test: `test_a_list_selects_every_address_that_it_names` and `test_a_list_that_could_lose_or_gain_addresses_is_refused` in `tests/analysis/test_lists.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
