# P5: a capture appended to a cut pcapng or ERF file was dropped

- **Found by** an independent tester of captures and their compression.
- **How it showed:** 200 packets for 499, one of them false, and called cut short.
- **Cause:** The reader went on out of step, and the tests of the tail started from its false header.
- **Fix:** The tail, and the record before it, are searched at every offset for whole records and file headers.
- **Cost:** See [the walk's cost](../doubtful-records.md#cost).
- **Test:** `test_a_capture_that_is_appended_to_a_cut_one_is_never_lost` in `tests/capture/test_spoiling.py`.
