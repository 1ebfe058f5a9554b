# R37: A range under headings such as `dhcp_start,dhcp_end` selects only its two ends

- Found by: an independent tester of the readers' fixes.
- How it showed: `dhcp_start,dhcp_end` over `10.0.0.50,10.0.0.99` selects 2 addresses for 50, with no note. So do `Scope Start,Scope End`, `First usable,Last usable`, the JSON keys `lease_start` and `lease_end`, and longer tables in which two ranges overlap or a row has no end. 0.5.0 read the first three rightly. Longer tables of ranges that lie apart, which 0.5.0 read too, are now refused. With a column of names, the refusal advises `@FILE:COLUMN`, which then selects only the first addresses.
- Cause: `analysis/lists/headings.py`, `_says`, takes a heading only if all its other words are known fillers. `Columns._are_ranges` then lets a single row, or rows that aren't all apart, pass as separate addresses, though the headings say start and end.
- Fix: Words that go with ranges, such as `dhcp` and `usable`, may stand in a range's headings. Any other two columns of addresses whose headings have a word for first and one for last are refused, also if one is chosen. That holds for headings in a remark too. Hops and sightings are exempt.
- Cost: Tables such as `guest_start,guest_end` were refused, which [R61](R61.md) mends.
- Test: `test_an_entry_keeps_its_whole_extent` and `test_an_entry_whose_extent_is_in_doubt_is_refused` in `tests/analysis/test_lists.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
