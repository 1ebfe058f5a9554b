# D1106: an `ask` token got 403 for a drill while the table was owed

Status: fixed.

- **Found by** a tester, before the release.
- **How it showed:** `drill --by src --so-far` failed while files came, and worked later.
- **Cause:** The drill went to the captures, since the table wasn't ready.
- **Fix:** If the captures are denied, it waits for the table.
- **Test:** `test_a_drill_that_may_not_read_captures_waits_for_the_table`, in `tests/analysis/test_table_edges.py`.
