# D1103: `drill --by dst` of a time dropped unaddressed packets

Status: fixed.

- **Found by** a tester of the table's readers, before its release.
- **How it showed:** It gave 1,200 of 3,600 packets when the table answered.
- **Cause:** The minutes have no destination for those. That was guarded for `--by minute`, but a time reads the minutes too.
- **Fix:** One function says whether minutes are read, and the guard asks it.
- **Test:** `test_the_table_lists_no_destinations_of_a_time_without_the_unaddressed_packets`, in `tests/analysis/test_table_edges.py`.
