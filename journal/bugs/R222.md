# R222: A log of starts and stops is refused as a range

- **Found by** an independent tester of the readers. It is a side effect of the fix of [R203](R203.md). 0.5.0 and 57bde9bf are right.
- **How it showed:** Under `username,framedipaddress,acctstatustype`, as in RADIUS accounting, `ann,10.0.0.5,Start` above `bob,10.0.0.9,Stop` is refused, even with the column chosen. So are lines of JSON with `ip` and `event`. One such pair stops a whole log, and the advice to write `FIRST-LAST` would select the wrong hosts.
- **Cause:** `Fields` in `analysis/lists/layout.py` takes any cell of a row of up to four for a field's name, whatever its heading is and though it follows the address.
- **Fix:** Where the addresses' own heading or key says that they are addresses, a bare `start`, `stop`, `begin` or `end` is an event. Names such as `dhcp_start` still count.
- **Cost:** A range that is written as two such rows is two hosts, as in [R131](R131.md). A log without such a heading is still refused.
- **Test:** `test_severities_and_events_are_no_ends` in `tests/analysis/test_list_layout.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
