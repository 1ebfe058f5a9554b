# R71: A table with a column of devices misread an address that starts its network

- **Found by** an independent tester of the readers' fixes.
- **How it showed:** `destination,prefix,device` over `10.0.0.4,31,eth0` selected one address for two. `hostname,ip,prefix` over `web,2001:db8:1::,64` selected the whole /64.
- **Cause:** R60's fix took the first address of a /31 for a host, and that of any larger network for the network. A host may have the first address of a link or of an IPv6 network.
- **Fix:** There only the column's own heading decides, and otherwise the row is refused.
- **Cost:** Such a column needs the heading `host` or `network`.
- **Test:** `test_what_has_two_readings_is_refused` in `tests/analysis/test_list_rules.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
