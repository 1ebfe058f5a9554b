# R172: A network with an empty mask is read as one host

- **Found by** a developer, from testers' leads.
- **How it showed:** Under `ip,mask`, the row `10.1.0.0,` selected one address. So did an empty last address, a length under `Subnet Mask ID`, and `"mask": "/48"` in JSON whose other masks are dotted. With `from` chosen, ranges beside `bytes` or `byte limit` gave their first addresses.
- **Cause:** An empty length was refused only under a heading such as `network`. Any heading that ended in `ID` was harmless, and any with `byte` proved the rows to be links. JSON dropped a key's other values as host names.
- **Fix:** An address that ends in .0 is refused if its table has a column of extents and it has none. A heading with `mask` or `prefix` is weighed by its values. Only a known count of traffic marks links, and not if the rows rise and are blocks or never overlap. JSON keeps lengths. A range that crosses from one /8 to the next is noticed too.
- **Cost:** Such a host needs `/32`, and such links the headings `src` and `dst`. What remains is [R131](R131.md).
- **Test:** `test_an_entry_that_may_lack_its_extent_is_refused` and `test_json_may_give_a_mask_and_a_length_under_one_key` in `tests/analysis/test_list_accounts.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
