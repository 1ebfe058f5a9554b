# O1002: a late file lifted the gap of a tap that was still absent

- **Found by:** a tester of 0.10.0.
- **Showed:** Once the day before had expired, the day's next version had no caveat.
- **Cause:** Each version worked the gap out from the record of the day before, which an expiry emptied.
- **Fix:** A version keeps the gaps of the one before it, and a day's senders outlast its expiry and deletion. See [stopped-taps](../stopped-taps.md#keeping-what-is-known).
- **Test:** `test_nothing_but_its_packets_lifts_a_stopped_taps_gap` and `test_the_day_before_may_have_left_the_cluster`, in `tests/analysis/test_told_gaps.py`. The copy of the find's script names the home with `--expire-here`.
