# R202: A chosen key of JSON is read at every depth

Status: open. Rank 2.

- **Found by** an independent tester of the readers. It is no side effect of a recent fix, and 0.5.0 has it too.
- **How it showed:** An alert shaped like Suricata's has `src_ip`, and another `src_ip` under `flow` or `tunnel`. For an alert on a reply, `@eve.json:src_ip` selects both of its ends, with no note. The manual says that a chosen column is read alone. `@FILE:ip` likewise takes both `source.ip` and `destination.ip`, and the two can't be chosen apart.
- **Cause:** `Json._records` in `analysis/lists/documents.py` makes a row of each inner object, and names its columns by their keys alone. So keys at different paths share one column.
- **Fix:** None yet. If the chosen key stands both in an object and in one inside it, read only the outer one, or refuse the file and name the paths.
- **Test:** `tests/finds/readers/r202_chosen_key_is_read_at_every_depth.py`.
