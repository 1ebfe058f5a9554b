# D1107: `--new-since` with `--count opens` lost bytes in a roll-up

Status: fixed.

- **Found by** a tester of the table's readers, before its release.
- **How it showed:** 100 bytes were shown for 864,000.
- **Cause:** The new links were taken from the counted column, which lacks those without opens.
- **Fix:** They are taken from the packets.
- **Test:** `test_new_links_without_opens_keep_their_bytes_in_a_roll_up`, in `tests/analysis/test_table_edges.py`.
