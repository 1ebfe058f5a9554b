# P31: A sound lz4 file with no checksum loses its last packet if its last block is a few zeros

- Found by: an independent tester of the fixes to taps and captures.
- Promise: CAP-2 and CAP-7.
- How it showed: A capture is 8 bytes longer than a block, and ends in zeros. After `lz4 --no-frame-crc` it is called cut short, and gives 670 of 671 packets. Release 0.5.0 counted all.
- Cause: The last block is stored, and all of it is held back as zeros. `_last_lz4_block` in `capture/members.py` releases them only if `len(rest) > _LZ4_WORD_BYTES`, and here `rest` is just the size field.
- Fix: The size field alone is enough.
- Cost: None.
- Test: `test_an_lz4_frame_with_no_checksum_may_end_with_a_block_of_zeros`, in `tests/capture/test_doubts.py`.
