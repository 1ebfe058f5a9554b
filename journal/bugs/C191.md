# C191: closes that followed each other all but stopped the scrub

- **Found by** a developer, on the real programs, as what [J91](J91.md) had left.
- **How it showed:** Twelve clients kept publishing, and 30 copies on one node were damaged. None had been found after 100 s. Without the publications, the first was found in a second.
  `health` stated the time since the last whole pass truly, but the manual's `scrub_bytes_per_s` did not hold.
- **Cause:** The routine scrub waited up to 30 s for a close before each blob.
- **Fix:** That rule is gone. The same run finds the damage in 1.5 s.
- **Cost:** Each node goes on reading during a close, at 2 MB/s by default. The effect on a close was not measured.
- **Test:** `test_closes_that_never_end_do_not_slow_the_scrub`, in `tests/placement/test_repair_pace.py`.
