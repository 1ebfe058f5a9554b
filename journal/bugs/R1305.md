# R1305: expired, archived and old days hid a stopped tap

- **Found by** a review of the fix to [R1006](R1006.md).
- **How it showed:** A day lacked an unlisted tap of the day before, and had no caveat. It had expired before that other day was published, or was taken back from a site that never had that one. Or release 0.9.0 had published the day before.
- **Cause:** Only a publication in the catalog could learn of a tap, only when the day before was published, and only from that day's record.
- **Fix:** See [stopped-taps.md](../stopped-taps.md#keeping-what-is-known).
- **Cost:** A day's record has a new field, `missed`.
- **Test:** `test_a_day_that_has_expired_learns_of_the_tap_too` and the next in `tests/analysis/test_told_gaps.py`, and the last of `tests/simulation/test_stopped_taps.py`.
