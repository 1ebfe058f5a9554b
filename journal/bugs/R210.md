# R210: A network is one host if every mask is empty

- **Found by** a developer, from a lead.
- **How it showed:** Under `network,mask`, the row `10.1.0.128,` selected one address, with no note. If another row had a mask, it was refused ([R172](R172.md)).
- **Cause:** The quick path for plain addresses in `analysis/lists/reader.py` sent only those that end in .0 to the check for a missing extent.
- **Fix:** A table with a column of extents doesn't take that path, even if the column is empty.
- **Cost:** None. Under `ip,mask` that row still selects the one address that it names. A quarter of all hosts could start a network, so refusing them would stop nearly every list whose masks are optional.
- **Test:** `test_an_entry_that_may_lack_its_extent_is_refused` in `tests/analysis/test_list_accounts.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
