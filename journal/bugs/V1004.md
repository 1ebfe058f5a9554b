# V1004: taking back over 4,096 taps ended every term

Status: fixed.

- **Found by** a review of 0.10.0.
- **How it showed:** With 4,200 taps, 41 coordinators ended in 25 s, and no tap was listed.
- **Cause:** All the taps' records were staged as one change, which was too large for a commit.
- **Fix:** Taps are staged 1,000 to a change, and an archive's taps go to the cluster in pages. Every other place that stages a list was read. Refusing a large change in `Commits.stage` was rejected: its owner has changed its memory by then, so only ending the term is safe.
- **Test:** `test_more_taps_than_a_commit_has_keys_are_listed_in_one_term`, in `tests/simulation/test_contained_faults.py`.
