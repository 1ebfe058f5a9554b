# R301: `diff` sets a filling day against a whole one, unscaled

- **Found by** an independent tester of the readers.
- **How it showed:** `diff today --so-far --against yesterday` showed every steady link as a fall, with no note.
- **Cause:** `_lengths` left sides of as many selected hours alone.
- **Fix:** Only two versions of the same hours stay unscaled. JSON gets a caveat of the kind `scaled`.
- **Cost:** Such a diff's `against` changes.
- **Test:** `test_a_filling_day_is_set_against_as_much_time_and_says_so` in `tests/analysis/test_one_version.py`.
