# R226: A record whose end comes before its start loses its range

- **Found by** an independent tester of the readers. It is a variant of [R203](R203.md), and no side effect of its fix. 0.5.0 has it too.
- **How it showed:** `end: 10.0.0.50` above `start: 10.0.0.5`, which is the order of sorted keys, selects 2 addresses for 46, with no note. So do `field` and `value` pairs with `end_ip` first. In the other order both are refused, as the manual says.
- **Cause:** `Fields` in `analysis/lists/layout.py` remembers only a first address.
- **Fix:** It remembers a last address too, and refuses a lower first one in the next row.
- **Cost:** Another field's address between them still hides the range, which is [R131](R131.md).
- **Test:** `test_a_record_with_a_field_on_each_line_is_refused` in `tests/analysis/test_list_layout.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
