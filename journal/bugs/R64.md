# R64: A row with an empty first cell was dropped if a space followed its semicolon

- Found by: variants of the sample lists.
- How it showed: In a table with semicolons, `; 10.9.0.2` selected nothing, with no note.
- Cause: A line that starts with a semicolon and a space, and has no other, was always a remark.
- Fix: In such a table it is refused if an address follows.
- Cost: A remark there starts with `#`.
- Test: `test_what_may_reach_further_than_one_address_is_refused` in `tests/analysis/test_list_extents.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
