# P421: An overlap within one tick of a coarse clock counts twice

- **Found by** an independent tester of the fixes to counting. Release 0.7.0 has it too.
- **How it showed:** A tap's clock has whole milliseconds. The 250 different packets of one tick end one file and begin the next, as with time slices that include both ends. `build` says nothing, and publishes 12,250 packets for 12,000. An overlap of two ticks counts once.
- **Promise:** When one tap's files overlap at an end, the common packets count once.
- **Cause:** `collation` in `plan/overlaps.py` reads nothing if the common time is one microsecond, and `Matching.is_proven` in `plan/matching.py` needs two different times. Both guard against a mirror's duplicates and floods.
- **Fix:** Files that touch in one timestamp are read too, with the neighbouring ticks. Eight frames that don't repeat there make a run.
- **Cost:** A short reading at each rotation under a coarse clock.
- **Test:** `test_an_overlap_within_one_tick_of_a_coarse_clock_counts_once` in `tests/client/test_overlaps.py`.
