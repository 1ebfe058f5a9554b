# D320: One hunt reads two versions of a day

- **Found by** a review of the code, and then reproduced by the test.
- **How it showed:** A hunt of a range looked a day up once for itself, and again for each baseline that had it.
- **Cause:** Each baseline was opened anew.
- **Fix:** Each is opened beside the last.
- **Cost:** None.
- **Test:** `test_a_hunt_looks_each_day_up_once` in `tests/analysis/test_one_version.py`.
