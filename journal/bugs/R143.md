# R143: A chosen column of Zeek's log or of an inventory is refused as ranges

- **Found by** an independent tester of the readers.
- **How it showed:** `@conn.log:3` is refused as "a range or a link" for a site in 10/8, when one row of 200 goes to its own DNS server. So is the first column of `tshark -T fields`, and `@hosts.csv:ip` beside `DNS Server`, `DHCP Server` or `Primary DNS`. All were read before the fix of R120, and the only way on is to edit the file. The manual refuses a column when "most rows rise within a /8".
- **Cause:** `_Pair.may_span` in `analysis/lists/ranges.py` wants most rows to rise, as nearly all do from 10/8 to the internet, but only one to stay within its /8. Zeek's `#fields` line is a remark, so its known headings are not seen. `headings._ROUTER` knows `dns` only alone.
- **Fix:** At least half of the rows must rise within their /8. Zeek's `#fields` line gives the headings, and headings such as `DNS Server` or `Primary DNS` are known to name another machine.
- **Cost:** Ranges under unknown headings pass again if most of them leave their /8 and none is a whole block, as in [R131](R131.md). A log without headings is still refused if most of its rows rise within a /8.
- **Test:** `test_logs_and_inventories_are_read_as_they_are_written` in `tests/analysis/test_list_rules.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
