# R161: a remark with a comma is taken for a list's headings

- **Found by** an independent tester of the readers. It came with the fix of [R142](R142.md).
- **How it showed:** Under `# Scanner IP list, from the SOC`, the line `10.0.0.7, 10.0.0.9` is refused as a range or a link. Under `# Blocked IP ranges, updated daily`, so is `10.0.0.0,10.0.0.255`. Both are read without the remark, and by 0.5.0. Under `# Internal IP list, by VLAN id`, `10.0.0.0,24` selects one address with no note, and is refused without it.
- **Cause:** `_Text._with_marked_headings` in `analysis/lists/grid.py` takes any earlier remark for the headings if it has as many commas as the first row, and a word such as `IP`, `hosts` or `networks` before the first.
- **Fix:** A remark is prose if a space follows its separator, and it has a cell of three words or an unknown word over the addresses.
- **Cost:** A short remark such as `# Hosts, updated daily` still passes for headings.
- **Test:** `test_headings_after_a_hash_are_told_from_remarks` and `test_an_entry_that_may_lack_its_extent_is_refused` in `tests/analysis/test_list_accounts.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
