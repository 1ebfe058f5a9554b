# R171: A cell that starts with `#` hides its row

- **Found by** a developer, from testers' leads.
- **How it showed:** The rows `#,10.0.0.2`, `####,10.0.0.2` and, between spaces, `#N/A 10.0.0.2` vanished. `10.0.0.1#53 10.0.0.2#53` selected one address.
- **Cause:** `grid.py` took for a remark every `#` that no word followed, and any in the middle of a line.
- **Fix:** A `#` that a separator follows, that is a spreadsheet's error, or that gives a number to the word before it, is refused if an address comes after it.
- **Cost:** Such a remark needs a space after its `#`.
- **Test:** `test_a_hash_that_may_be_a_cell_hides_no_address` in `tests/analysis/test_list_accounts.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
