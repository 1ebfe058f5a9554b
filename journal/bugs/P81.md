# P81: a capture in picoseconds and its `editcap` copy counted twice

- **Found by** an independent tester of the clients and connectors, as a lead. It is a variant of [P6](P6.md).
- **How it showed:** A pcapng of 300 packets and its copy as pcap gave 600.
- **Cause:** `editcap` 4.0 multiplies a second's ticks by 10^9 in 64 bits. With ticks finer than 2^-34 s that overflows, and the copy has other times within the second.
- **Fix:** `capture/rewriting.py` knows that time, so the second of the two files is [refused](../rewritten-copies.md).
- **What stays:** Saved as pcapng, such a file also loses its time offset, and its packets move by years. That is a capture shifted in time, in another day, and counts by itself as documented.
- **Cost:** None.
- **Test:** `test_a_copy_whose_fine_times_have_overflowed_counts_once`, in `tests/client/test_rewritten_copies.py`.
