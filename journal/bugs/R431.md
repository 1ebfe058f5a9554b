# R431: A selection by a vector drops the vector's caveats

- **Found by** an independent tester of the fixes to analysts' answers, as a lead that a test then confirmed.
- **How it showed:** `A[v, :]`, `either` and `exclude` had no caveat, though `v` came from a range that lacked a day.
- **Cause:** The vector became a plain set of addresses.
- **Fix:** The selection's view or term carries them.
- **Cost:** None.
- **Test:** `test_a_selection_by_a_vector_has_the_vector_s_caveats` in `tests/exports/test_links_and_tars.py`.
