# P12: zeros that began inside the last record gave a false packet, or a refusal

- **Found by** an independent tester of captures and their compression.
- **How it showed:** pcap counted 0.0.0.0 to 0.0.0.0 with no message, and pcapng was refused.
- **Cause:** Zeros that filled the record exactly were taken for its own.
- **Fix:** The record is dropped, and the file called cut short, if the zeros reach its key and its headers contradict them. A first version also dropped a sound bare header between all-zero addresses, which the simulation found.
- **Cost:** A sound file whose last frame is all zeros or all 0xff is called cut short, without that frame.
- **Test:** `test_zeros_may_end_just_where_a_record_does` in `tests/capture/test_spoiling.py`.
