# P19: a pcap appended to a cut one lost hundreds of packets as filler

- **Found by** an independent tester of captures and their compression.
- **How it showed:** 2,839 packets for 3,119, with no message.
- **Cause:** Two bytes out of step, the file header read as filler, which no test of time looked at.
- **Fix:** Filler is doubted like any record, and a file header is looked for at every offset of a doubted record and of the header after it.
- **Cost:** See [the walk's cost](../doubtful-records.md#cost).
- **Test:** `test_a_file_header_two_bytes_out_of_step_is_no_filler` in `tests/capture/test_doubts.py`.
