# R203: A record with each field on its own line loses its range or its mask

Status: open. Rank 2.

- **Found by** an independent tester of the readers. It is no side effect of a recent fix, and 0.5.0 has it too. Its JSON form is a variant of [R195](R195.md).
- **How it showed:** `StartRange : 10.0.0.5` above `EndRange : 10.0.0.50`, as PowerShell's `Format-List` writes, selects 2 addresses for 46, with no note. So do `first = ...` and `last = ...`, as from `sqlite3 -line`. YAML's `network: 10.0.0.0` above `netmask: 255.255.255.0` selects two hosts, one of which is the mask. So the ends are all that is read of `[{"field": "start_ip", "value": ...}, {"field": "end_ip", "value": ...}]`, as CloudWatch Logs Insights gives a row. Unlike in [R131](R131.md), the words mark the range.
- **Cause:** Words such as `first`, `last` and `netmask` count only as headings of columns. Before an address they are a name, and are passed over. A lone mask is taken for a host. In `analysis/lists/documents.py`, `_headings_of_extents` leaves out the names of objects that hold an address.
- **Fix:** None yet. Refuse a list in which one row's name is `is_first` and another's `is_last`, or in which a row's name is `is_length` and its address is a mask.
- **Test:** `tests/finds/readers/r203_fields_on_lines_of_their_own.py`.
