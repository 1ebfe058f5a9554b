# P703: A plain rotation is refused, or loses packets, if a mirror's copies come through two queues

- **Found by** an independent tester of the fixes to counting. Release 0.8.0 has it too, and release 0.7.0 is exact.
- **How it showed:** A mirror gave each packet on two ports, 2 µs apart. The generated files were as one writer's with a card's own stamps, whose two queues are each emptied every 250 µs. Of five places of one rotation, two had the second file refused whole because it "shares packets", two lost 18 and 20 packets with no message, and one was exact. It takes no restart and no fault. A real tcpdump with the kernel's stamps was only a few microseconds out of order, which gave just [P702](P702.md).
- **Promise:** Each packet counts exactly once, and packets that a mirror repeats count each time (docs/captures.md).
- **Cause:** The first file ends with one queue's batch, and the second begins with the other's copies of it. If nearly all have pairs, `Matching` in `plan/matching.py` takes them for a restart's overlap. Otherwise `are_shared` finds its eight frames. Neither asks whether those packets come only once in each file, while all around them come twice.
- **Fix:** Two files with at most 1 ms in common are a rotation if three quarters of the frames that both have there come no more often in all than the median frame around it (`are_parted_copies`). If a quarter of each file's frames in that time aren't common, it is enough that an eighth of those around come so often.
- **Wrong guess:** That all of them must. A link's frames that come again by chance then hid the rotation.
- **Cost:** Behind a mirror, an overlap that brief counts twice if the writers have between them dropped half of each common packet's copies.
- **A regression on the way:** The rule at first hid that the two files have frames in common, so the rotation's neighbour passed for a second writer. A real overlap of five packets beside it then counted twice or was refused.
- **Still open:** Files that are over 1 ms out of order, or a mirror that repeats under an eighth of the packets, are judged as before. Wider limits are left to try, at the cost of more brief overlaps that count twice.
  A tester's random taps mix mirrors of up to six ports, bursts of equal frames, floods, coarse clocks and disorder. Of 100 with only plain rotations, 20 still lose packets or have a file refused, against 21 in release 0.8.0. Of 100 with a restart, 36 are wrong or refused, against 38. Those weren't traced.
- **A wider rule, which was undone** (e8af5abd): Two files that meet within 1 ms, or twice their disorder, on a link that repeats frames, were a rotation unless the number, the stamps or the frequency of their common frames showed an overlap.
  Of 400 random taps with only plain rotations, 36 were then wrong instead of 78, against 54 in release 0.7.0. Half of those were used to tune it. The traced failures had a cut within a burst or a flood, a quiet link, over 1 ms of disorder, or files that last a few ticks of a coarse clock. It also fixed [P731](P731.md) and [P732](P732.md).
  But an independent tester soon found four plain restarts that it miscounted or refused, one with no mirror: [P733](P733.md), [P734](P734.md), [P735](P735.md) and [P736](P736.md). The same rule for closed files alone, with the unique common frames counted apart, is left to try.
- **Test:** `test_a_rotation_behind_a_mirror_with_two_queues_loses_none` in `tests/client/test_rotating_writers.py`, and the test after it, which has an expected failure.
- **Ended** by [the rule that counts records](../counting-records.md). `tests/client/test_scenes.py` and `test_copies_and_merges.py` replace its test.
