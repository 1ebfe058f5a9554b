# U1005: Only 64 sections of a joined file told their drops

- **Found by** an independent tester.
- **How it showed:** Readers were told of 61,984 drops for 91,440, and some hours had no caveat.
- **Cause:** The statements beyond an upload's bound were left out.
- **Fix:** The bound is 256, and one upper bound stands for all the rest.
- **Test:** `test_no_section_of_a_joined_file_is_left_out` in `tests/analysis/test_drops.py`.
