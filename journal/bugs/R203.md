# R203: A record with each field on its own line loses its range or its mask

- **Found by** an independent tester of the readers. It is no side effect of a recent fix, and 0.5.0 has it too. Its JSON form is a variant of [R195](R195.md).
- **How it showed:** `StartRange : 10.0.0.5` above `EndRange : 10.0.0.50`, as PowerShell's `Format-List` writes, selects 2 addresses for 46, with no note. So do `first = ...` and `last = ...`, as from `sqlite3 -line`. YAML's `network: 10.0.0.0` above `netmask: 255.255.255.0` selects two hosts, one of which is the mask. So the ends are all that is read of `[{"field": "start_ip", "value": ...}, {"field": "end_ip", "value": ...}]`, as CloudWatch Logs Insights gives a row. Unlike in [R131](R131.md), the words mark the range.
- **Cause:** Words such as `first`, `last` and `netmask` count only as headings of columns. Before an address they are a name, and are passed over. A lone mask is taken for a host. In `analysis/lists/documents.py`, `_headings_of_extents` leaves out the names of objects that hold an address.
- **Fix:** `Fields` in `analysis/lists/layout.py` refuses a row that is named as a last address, if it follows one that is named as a first and has a lower address. It also refuses a mask in a row that is named as one. A bare `low` or `min` starts no range, since severities are named so. [R222](R222.md) narrowed this rule.
- **Cost:** Such records are refused, not read. Ends under other words, or with another field's address between them, are still two hosts, which is [R131](R131.md).
- **Test:** `test_a_record_with_a_field_on_each_line_is_refused` and `test_severities_and_events_are_no_ends` in `tests/analysis/test_list_layout.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
