# U1007: An unknown drop count passed for four billion

- **Found by** an independent tester.
- **How it showed:** 300 packets gave "at least 1,288,490,188,500".
- **Cause:** A packet's count of all ones was clamped to 32 bits.
- **Fix:** It means unknown, as it does in statistics.
- **Test:** `test_a_packets_count_of_all_ones_is_unknown` in `tests/capture/test_drops.py`.
