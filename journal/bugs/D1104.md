# D1104: `rates` of a filling day hid a silence

Status: fixed.

- **Found by** a tester of the table's readers, before its release.
- **How it showed:** A host that fell silent at 03:00 had no zeros after it.
- **Cause:** The series ended at the selection's last packet.
- **Fix:** It ends at the day's.
- **Test:** `test_a_filling_days_rates_show_that_a_host_has_fallen_silent`, in `tests/analysis/test_table_edges.py`.
