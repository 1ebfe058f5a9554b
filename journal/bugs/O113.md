# O113: a restore of two lost histories looks for a gap in only one

- **Found by** a developer, who tried a lead from a review of the restore in the simulation.
- **How it showed:** An old catalog serves, and is then lost too. A batch of the history that fewer nodes saw is gone. The restore goes on without it, and marks nothing.
- **Cause:** Only the history that stands had to be whole.
- **Fix:** Every other one must have all its batches since they parted.
- **Cost:** Such a restore needs `--without`.
- **Test:** `test_a_gap_in_either_of_two_lost_histories_is_noticed`, in `tests/simulation/test_journal_gaps.py`.
