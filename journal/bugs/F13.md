# F13: a test hadn't followed a refusal's new advice

- **Found by** a full run of CI. `test_a_spoiled_copy_keeps_the_sound_file_out_only_until_its_day_is_deleted` in `tests/build/test_mishaps.py` failed every time.
- **Cause:** The refusal now advises `hypersum delete --wrong`, and the test looked for `hypersum delete`. The product was right.
- **Fix:** The test looks for the new advice, and follows it.
