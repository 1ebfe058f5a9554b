# R202: A chosen key of JSON is read at every depth

- **Found by** an independent tester of the readers. It is no side effect of a recent fix, and 0.5.0 has it too.
- **How it showed:** An alert shaped like Suricata's has `src_ip`, and another `src_ip` under `flow` or `tunnel`. For an alert on a reply, `@eve.json:src_ip` selects both of its ends, with no note. The manual says that a chosen column is read alone. `@FILE:ip` likewise takes both `source.ip` and `destination.ip`, and the two can't be chosen apart.
- **Cause:** `Json._records` in `analysis/lists/documents.py` makes a row of each inner object, and names its columns by their keys alone. So keys at different paths share one column.
- **Fix:** A document is refused if the chosen key has another address in an object directly inside its own, or stands under both sides of a link, such as `source` and `destination`. Reading only the outer one would silently lose the entries of a tree.
- **Cost:** Such a log must first be cut down, as with `jq`. The key is still read wherever else it stands, as in arrays or two objects down, since those may be rows.
- **Test:** `test_a_chosen_key_that_names_both_ends_is_refused` and `test_a_chosen_key_is_read_in_every_row` in `tests/analysis/test_list_layout.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
