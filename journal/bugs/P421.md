# P421: An overlap within one tick of a coarse clock counts twice

- **Found by** an independent tester of the fixes to counting. Release 0.7.0 has it too.
- **How it showed:** A tap's clock has whole milliseconds. The 250 different packets of one tick end one file and begin the next, as with time slices that include both ends. `build` says nothing, and publishes 12,250 packets for 12,000. An overlap of two ticks counts once.
- **Promise:** When one tap's files overlap at an end, the common packets count once.
- **Cause:** `collation` in `plan/overlaps.py` reads nothing if the common time is one microsecond, and `Matching.is_proven` in `plan/matching.py` needs two different times. Both guard against a mirror's duplicates and floods.
- **Suggested fix:** Read that tick too. Leave out or refuse a long run of different frames that neither file repeats nearby.
- **Fix:** None yet.
- **Test:** `tests/finds/core/p421_overlap_within_one_tick_counts_twice.py`.
