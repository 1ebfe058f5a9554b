# O1001: a new site forgot an unlisted tap

- **Found by:** a tester of 0.10.0.
- **Showed:** After a failover, a day without a tap of the day before was called sound.
- **Cause:** Only a round noted a day's unlisted taps, and a day that was taken back had none.
- **Fix:** A take-back notes them from the manifest, and makes them known, so that they can be retired. See [stopped-taps](../stopped-taps.md#keeping-what-is-known).
- **Test:** `test_a_new_site_misses_the_tap_too`, in `tests/analysis/test_told_gaps.py`.
