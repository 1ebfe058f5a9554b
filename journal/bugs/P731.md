# P731: An overlap within one tick of a coarse clock counts twice if a mirror repeats a few packets

- **Found by** an independent tester of the fixes to counting. Release 0.8.0 is exact, since this came with the second fix of [P703](P703.md).
- **How it showed:** A mirror repeated every fifth packet, and the generated files had whole seconds. Two files had 1,000 packets in common, all in one second. Both were taken with no message, and the day had 15,400 packets for 14,400. Clocks of 100 µs to 10 ms gave the same with overlaps of 10 to 100 packets. It was exact when the mirror repeated every tenth packet.
- **Promise:** An overlap with one timestamp counts once if it has eight frames that don't repeat, and one that the two files have more often than most of those around it (docs/captures.md).
- **Cause:** `are_parted_copies` lowers its bar to an eighth if each file has many other frames in the common time. With a coarse clock each always has, since the common time is the whole tick. The usual count is then two, and four fifths of the common frames come just twice, once in each file.
- **Fix:** The present rule of [P703](P703.md). It sees that far more frames are common than a cut within either file would part.
- **Still open:** An overlap of about five packets or fewer may still count twice on such a link, which is the cost of P703.
- **Test:** `test_an_overlap_within_one_tick_counts_once_though_a_few_packets_are_mirrored` in `tests/client/test_rotating_writers.py`.
