# F1306: `hunt --follow` grew by about 13 MiB a minute

- **Found by** an independent tester, in an hour beside live taps.
- **How it showed:** The follower's memory went from 46 to 808 MiB.
- **Cause:** Each snapshot's profile is kept in a cache of 64 MiB, which goes by its compressed length. But the compressor's result keeps the room that all its input would need.
- **Fix:** The result is copied. In 120 hunts of a small day, each with a new profile, a process gained 4 MiB where it had gained 37. The hour's run was not repeated.
- **What is left:** The cache still fills to its 64 MiB with the profiles of old snapshots.
- **Test:** `test_a_kept_profile_holds_no_more_memory_than_its_length` in `tests/analysis/test_hunt_figures.py`.
