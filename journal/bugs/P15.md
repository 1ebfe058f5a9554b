# P15: damage in the middle of a file passed for a cut

- **Found by** an independent tester of captures and their compression.
- **How it showed:** A pcapng file of 19,524 records was acknowledged with 734.
- **Cause:** The tests of the tail started from the damaged header.
- **Fix:** The tail is searched at every offset, and must begin as a writer would begin a record. Every record is also checked for others that end just where it does. The message says how many bytes are left over.
- **Cost:** See [the walk's cost](../doubtful-records.md#cost).
- **Test:** `test_a_gap_hides_no_record_after_it` and `test_a_flipped_bit_changes_no_record_but_its_own` in `tests/capture/test_spoiling.py`.
