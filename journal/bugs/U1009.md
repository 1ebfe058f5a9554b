# U1009: A DPDK capture's drops were dated years back

- **Found by** an independent tester.
- **How it showed:** Every hour from midnight was told of them.
- **Cause:** Its writer swaps the halves of the start time.
- **Fix:** Of the two readings, the later one that isn't after the end is taken. A wrong reading is all but random, so it falls within a day's capture about once in 200,000.
- **Test:** `test_a_start_with_swapped_halves_is_read_as_dpdk_means_it` in `tests/capture/test_drops.py`.
