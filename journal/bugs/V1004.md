# V1004: taking back over 4,096 taps ended every term

Status: fixed.

- **Found by** a review of 0.10.0.
- **How it showed:** With 4,200 taps, 41 coordinators ended in 25 s, and no tap was listed.
- **Cause:** All the taps' records were staged as one change, which was too large for a commit.
- **Fix:** Taps are staged 1,000 to a change, and an archive's taps go to the cluster in pages. Every other place that stages a list was read. Refusing a large change in `Commits.stage` was rejected: its owner has changed its memory by then, so only ending the term is safe.
- **Test:** `test_more_taps_than_a_commit_has_keys_are_listed_in_one_term`, in `tests/simulation/test_contained_faults.py`.
- **The archive's part:** Its taps now go in pages of 1,000, and the call takes no more. Each tap's word stands by itself, so a run that is cut short is simply repeated. `test_more_taps_come_back_than_one_commit_holds`, in `tests/site/test_archived_taps.py`, takes 10,100 back.
