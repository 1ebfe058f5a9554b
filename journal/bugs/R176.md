# R176: A column of spans, or of IPv6 endings, is passed over

- **Found by** an independent tester of the readers.
- **How it showed:** Under `IP,Range`, the row `10.0.0.0,10-50` selected one address. So did `2001:db8::10,ff` under `Address,End`.
- **Cause:** `lengths.py` weighed only single decimal endings of IPv4 addresses.
- **Fix:** A span of octets is refused beside a .0 or its own first address, unless its heading names something else, such as ports. A last group of IPv6 counts under a heading that hints at an end.
- **Cost:** None.
- **Test:** `test_an_entry_that_may_lack_its_extent_is_refused` in `tests/analysis/test_list_accounts.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
