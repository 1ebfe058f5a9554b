# U1004: Drops after a wrap or a reset were not told

- **Found by** an independent tester.
- **How it showed:** A count wrapped at noon, and the afternoon's 200 million drops had no caveat.
- **Cause:** Each count was measured against the largest so far.
- **Fix:** Each is measured against the one before it. After a fall the rises are upper bounds. See [stated-drops.md](../stated-drops.md#one-rule).
- **Test:** `test_a_count_that_falls_goes_on_as_a_bound` in `tests/analysis/test_drops.py`.
