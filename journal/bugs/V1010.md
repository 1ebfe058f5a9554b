# V1010: a round's compactions could overfill its commit

Status: fixed.

- **Found by** a review of 0.10.0, by reading.
- **How it showed:** It was not run. 4,800 files that rotate together would have ended each term.
- **Cause:** The round's commit deletes a key for each compaction, and their number had no limit.
- **Fix:** A round lists at most 1,000, and the rest wait for the next.
- **Test:** `test_a_round_lists_no_more_compactions_than_fit_in_its_commit`, in `tests/simulation/test_contained_faults.py`.
