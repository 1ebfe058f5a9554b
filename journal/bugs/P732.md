# P732: A brief overlap counts twice if a mirror repeats most packets, but not those

- **Found by** an independent tester of the fixes to counting. Release 0.8.0 is exact, since this came with the first fix of [P703](P703.md).
- **How it showed:** A mirror repeated two trains of 50 packets in every three. A restart's overlap of 40 packets in 0.8 ms lay in the third, and the generated files stamped them 1 µs apart. Both were taken with no message, and the day had 20,040 packets for 20,000. With three packets in five repeated at random, overlaps of five packets did so now and then.
- **Promise:** A restarted writer's overlapping files count each packet once (docs/taps.md). The rule in docs/captures.md allows this case, but the cost of P703 names only writers that drop copies.
- **Cause:** The median frame comes twice, and so does each common frame, once in each file. So `are_parted_copies` in `plan/matching.py` takes the two files for a rotation.
- **Suggested fix:** Ask for a rotation only if the mirror's copies nearby lie about as far apart in their files as the common frames would. Here each comes straight after its original, so a rotation could part only one of them, and not 40.
- **Attempt:** A wider rule for [P703](P703.md) fixed it, but caused four worse faults and was undone. The first fix of P703 stays, since a plain rotation is far commoner than so brief an overlap.
- **Test:** `tests/finds/core/p732_a_brief_overlap_of_unmirrored_packets_counts_twice.py`.
- **Redefined, and not mended,** by [the rule that counts records](../counting-records.md): the frames still count twice, as two records. Its test has gone.
