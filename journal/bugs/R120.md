# R120: The choice of a range's first column still loses the range

- **Found by** an independent tester of the readers.
- **How it showed:** `@objects.csv:ip` over `name,ip,end_ip` and `lab,10.0.0.0,10.0.0.255` selects one address for 256, with no note. So do `network,last_address`, `IPv4 address,Last IP` and `start_ip,until`. Rows such as `10.0.0.64,10.0.0.127,lab`, or a whole block with a gateway and a name, are refused with the advice to choose a column, and `:1` then selects only the first addresses. It is a variant of R110.
- **Cause:** In `analysis/lists/ranges.py`, `headed` refuses a lone heading of a first or last address only if no column is chosen, and `may_be_last` doesn't know `until` or `through`. Without headings, `unexplained` asks of a chosen column only whether a row runs from .0 to .255, and is not called if there are three columns of addresses.
- **Fix:** The burden of proof is [reversed](../lists.md#unknown-headings). Each column that is read is weighed against the other columns of addresses, whatever their headings and whether or not it is chosen. Rows that may be ranges are refused, unless known headings say that they are two machines.
- **Cost:** A table such as `primary,backup` whose rows rise within a /8 needs the headings `src` and `dst`, or the second column removed.
- **Test:** `test_no_heading_or_choice_lets_an_entry_lose_its_extent` in `tests/analysis/test_list_rules.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
