# P732: A brief overlap counts twice if a mirror repeats most packets, but not those

- **Found by** an independent tester of the fixes to counting. Release 0.8.0 is exact, since this came with the first fix of [P703](P703.md).
- **How it showed:** A mirror repeated two trains of 50 packets in every three. A restart's overlap of 40 packets in 0.8 ms lay in the third, and the generated files stamped them 1 µs apart. Both were taken with no message, and the day had 20,040 packets for 20,000. With three packets in five repeated at random, overlaps of five packets did so now and then.
- **Promise:** A restarted writer's overlapping files count each packet once (docs/taps.md). The rule in docs/captures.md allows this case, but the cost of P703 names only writers that drop copies.
- **Cause:** The median frame comes twice, and so does each common frame, once in each file. So `are_parted_copies` takes the two files for a rotation.
- **Fix:** The present rule of [P703](P703.md). It sees that far more frames are common than a cut within either file would part.
- **Still open:** An overlap of about five packets or fewer may still count twice on such a link, which is the cost of P703.
- **Test:** `test_a_brief_overlap_counts_once_though_only_the_packets_around_it_are_mirrored` in `tests/client/test_rotating_writers.py`.
