# P2: a capture appended to a cut lz4 or zstd file was dropped

- **Found by** an independent tester of captures and their compression.
- **How it showed:** None of the later run's 300 packets counted, and the file was called cut short.
- **Cause:** The later frame lay inside the length that the cut block claimed, and was discarded unseen.
- **Fix:** A member's last bytes are searched for another member that begins a capture, or that is whole and ends the file. lz4's blocks are followed as zstd's are.
- **Cost:** A cut file whose last block carries a compressed capture verbatim is refused.
- **Test:** `test_a_compressed_capture_that_is_appended_to_a_cut_one_is_never_lost` in `tests/capture/test_spoiling.py`.
