# P9: what followed a cut pcap record was taken for its rest

Status: open in part. Random bytes after a cut can spell a likely header or EtherType, and give one false unaddressed packet. They did at 3 offsets in 17 seeds. `test_noise_that_looks_like_a_record_is_no_packet`, in `tests/capture/test_chance.py`, is expected to fail.

- **Found by** an independent tester of captures and their compression.
- **How it showed:** Text gave a packet from 57.32.112.97, and a header read out of step published a day in 1970.
- **Cause:** A record counted as soon as its bytes were there.
- **Fix:** A record waits for the next header. If that is unusual, the run of text, 0xff or zeros is followed back into the record, and the packet's checksums decide. The tail is searched with the times of both last records.
- **Cost:** See [the walk's cost](../doubtful-records.md#cost).
- **Test:** `test_what_fills_a_cut_record_is_never_a_packet` and `test_noise_after_a_cut_is_never_a_packet` in `tests/capture/test_spoiling.py`, and `test_a_bad_header_after_a_cut_hides_no_records` in `tests/capture/test_doubts.py`.
