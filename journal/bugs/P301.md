# P301: Fillers with no time get every later rotation refused

- **Found by** an independent tester of captures.
- **How it showed:** Of four consecutive minutes with two equal fillers each, three were refused as copies.
- **Cause:** Each file seemed to begin in 1970. In the common time the later one had only its fillers, and those matched.
- **Fix:** Files aren't compared in an hour that is stray in both: see [stray times](../stray-times.md).
- **Cost:** Real packets that are stray in both of two files, which share nothing else, count twice.
- **Test:** `test_equal_fillers_refuse_no_rotation` in `tests/client/test_stray_times.py`.
