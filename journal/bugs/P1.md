# P1: zeros after a cut gzip file were decoded as more packets

- **Found by** an independent tester of captures and their compression.
- **How it showed:** A file of 99,732 packets gave 283,036.
- **Cause:** The zeros went to the decoder, for which they meant "copy the last record".
- **Fix:** Zeros at the end of compressed input are held back, for every codec. They are released only if something follows, or if they finish the member.
- **Cost:** None that could be measured.
- **Test:** `test_zeros_after_a_cut_gzip_member_do_not_repeat_its_last_record` in `tests/capture/test_doubts.py`, and `test_zeros_after_cut_compressed_data_add_nothing` in `tests/capture/test_spoiling.py`.
