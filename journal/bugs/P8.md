# P8: a whole last record that ended in zeros was dropped if zeros followed

- **Found by** an independent tester of captures and their compression.
- **How it showed:** 200 packets for 201.
- **Cause:** Any record that needed held-back zeros was dropped.
- **Fix:** It counts if its key lies before the zeros or a checksum proves it. If its payload isn't proved, the census keeps the identity before it, and a comparison takes it for the packet that a sound copy has in that place.
- **Cost:** A census has the new field `sure`.
- **Test:** `test_a_last_record_that_ends_in_zeros_counts_before_more_zeros` in `tests/capture/test_doubts.py`, and `test_a_last_packet_whose_payload_is_overwritten_counts_once` in `tests/build/test_copies.py`.
