# P703: A plain rotation is refused, or loses packets, if a mirror's copies come through two queues

- **Found by** an independent tester of the fixes to counting. Release 0.8.0 has it too, and release 0.7.0 is exact.
- **How it showed:** A mirror gave each packet on two ports, 2 µs apart. The generated files were as one writer's with a card's own stamps, whose two queues are each emptied every 250 µs. Of five places of one rotation, two had the second file refused whole because it "shares packets", two lost 18 and 20 packets with no message, and one was exact. It takes no restart and no fault. A real tcpdump with the kernel's stamps was only a few microseconds out of order, which gave just [P702](P702.md).
- **Promise:** Each packet counts exactly once, and packets that a mirror repeats count each time (docs/captures.md).
- **Cause:** The first file ends with one queue's batch, and the second begins with the other's copies of it. If nearly all have pairs, `Matching` in `plan/matching.py` takes them for a restart's overlap. Otherwise `are_shared` finds its eight frames. Neither asks whether those packets come only once in each file, while all around them come twice.
- **Fix:** One rule, in `plan/rotations.py`. Two files that meet for at most 1 ms, or twice their own disorder up to 10 ms, on a link that repeats frames, are a rotation unless an overlap is shown. Any of three things shows one: over twice as many common frames as a cut within either file would part, three equal stamps on a link whose repeats seldom have those, or common frames that come far more often than those around. A quiet link is read up to 256 s around the cut, to learn how it repeats.
- **The first fix** compared each common frame's copies with the median frame within 10 ms. A tester's random taps mix mirrors of up to six ports, bursts of equal frames, floods, coarse clocks and disorder. Of 400 with only plain rotations, it left 78 that lost packets or had a file refused, against 54 in release 0.7.0, and 27 of those were exact in that release. The traced ones had a cut within a burst or a flood, a quiet link with no other frame within 10 ms, or a disorder of over 1 ms. Now 36 are wrong, and one of them is exact in 0.7.0. Half of those taps were used to tune the rule.
- **Wrong guesses:** That all common frames must come no more often than usual: frames that come again by chance hid the rotation. That the sizes of bursts alone would do: an overlap of 100 packets on a bursty link counted twice. That one or two equal stamps show an overlap: [P702](P702.md) has those. That bursts of over 32 could be ignored on both sides of the comparison: two more rotations went wrong.
- **A regression on the way:** The first fix hid that the two files have frames in common, so the rotation's neighbour passed for a second writer. A real overlap of five packets beside it then counted twice or was refused.
- **Cost:** Where the two can't be told apart, the rotation is preferred, so more brief overlaps count twice in silence on a link that repeats frames.
  Of the tester's 100 restarts, 37 are wrong or refused instead of 34. Of those, 32 count too many instead of 18, mostly where packets were lost or refused before. Seven that were exact now count 2 to 20 packets twice. Of 100 slicings, 27 are wrong instead of 29, and 22 count too many instead of 12. Of 50 taps that were cut twice, 6 are wrong instead of 5.
  In `experiments.overlap_rules` with 60 seeds, "restart, mirror" counts twice in 3 instead of 0, "restart, flood" in 9 instead of 6, and "cut twice" has one refusal instead of none. The other 14 families are unchanged.
  Of another tester's 340 overlaps behind mirrors that repeat all, some or no packets, 58 count twice, as many as under the first fix, against 48 wrong in release 0.8.0. The 11 that only that release gets right have two to five packets.
  A rotation that parts copies on a quiet link takes up to three more readings of both files.
- **Still open:** Of the 36, 34 have a clock that ticks every 100 µs or slower, and 30 have a whole file that lasts under 2 ms. Most are refused as a part or a merge of their neighbours, as in release 0.7.0. The rule for merges doesn't heed that a reading has found two files to be a rotation, which is left to try.
- **Test:** `test_a_rotation_behind_a_mirror_with_two_queues_loses_none` in `tests/client/test_rotating_writers.py`, and the four tests after it. `test_one_writers_rotations_behind_a_random_mirror_lose_none` fails on 9 of its 60 seeds without the rule, and on one with it. That seed and the two tests after it are expected failures. Its shortest mean gap is 20 µs, since at 5 µs its files last about 1 ms, and one more was refused as a merge.
