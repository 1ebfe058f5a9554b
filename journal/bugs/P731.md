# P731: An overlap within one tick of a coarse clock counts twice if a mirror repeats a few packets

- **Found by** an independent tester of the fixes to counting. Release 0.8.0 is exact, since this came with the second fix of [P703](P703.md).
- **How it showed:** A mirror repeated every fifth packet, and the generated files had whole seconds. Two files had 1,000 packets in common, all in one second. Both were taken with no message, and the day had 15,400 packets for 14,400. Clocks of 100 µs to 10 ms gave the same with overlaps of 10 to 100 packets. It was exact when the mirror repeated every tenth packet.
- **Promise:** An overlap with one timestamp counts once if it has eight frames that don't repeat, and one that the two files have more often than most of those around it (docs/captures.md).
- **Cause:** `are_parted_copies` in `plan/matching.py` lowers its bar to an eighth if each file has many other frames in the common time. With a coarse clock each always has, since the common time is the whole tick. The usual count is then two, and four fifths of the common frames come just twice, once in each file.
- **Suggested fix:** Keep the median if the common time is one timestamp. Or ask that no common frame comes more often than a mirror gives it: here a fifth of them come four times, which no rotation explains.
- **Attempt:** A wider rule for [P703](P703.md) fixed it, but caused four worse faults and was undone. The first fix of P703 stays, since a plain rotation is far commoner than so brief an overlap.
- **Test:** `tests/finds/core/p731_an_overlap_in_one_tick_counts_twice.py`.
- **Redefined, and not mended,** by [the rule that counts records](../counting-records.md): the frames still count twice, as two records. Its test has gone.
