# R110: The choice of `ip_from` lost the rest of each range

- **Found by** a developer of the readers' fixes, as a lead.
- **How it showed:** `@rules.csv:ip_from` over `name,ip_from,ip_to,port` and `lab,10.0.0.0,10.0.0.255,80` selected one address for 256, with no note. So did a range that crosses a /16, `from,until` or `from,end`, and `:1` of a file of ranges without headings. With no choice, `10.0.0.0,10.0.0.255,10.0.0.1` was three hosts.
- **Cause:** R80's fix took a column of ports for proof that the rows are links, though a firewall's rules have ports too. The choice of a column turned the other tests for a range off.
- **Fix:** Every pair of columns is judged from one summary of its rows (`analysis/lists/ranges.py`). A chosen `from` column is refused if the rows all rise and one is a whole block. Unless a column counts packets or bytes, it is also refused if any row is a whole block, or if all rise and one stays within a /8.
- **Cost:** A log of links that looks so needs the headings `src` and `dst`.
- **Test:** `test_what_has_two_readings_is_refused` in `tests/analysis/test_list_rules.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
