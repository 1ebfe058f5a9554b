# H501: A part that comes before its whole file invents a second writer, and gaps over the rest of the day

- **Found by** an independent tester of the core. Release 0.7.0 refuses the second file instead.
- **How it showed:** A tap sent 06:00 to 10:00 of a capture, and then all of it, with a packet in every second of the day. The count was right, but every reader was told that the tap "has no file" from 00:00 to 06:00 and from 10:00 to 24:00. In the other order there is no caveat. Slices from 22:00 to 04:00 and from 23:00 to the next day's end gave a false gap from 04:00 on.
- **Promise:** A gap is a stretch that no file covers (docs/caveats.md), and a day doesn't depend on the order of its captures (docs/taps.md).
- **Cause, before the fix:** `Coverage.adding` in `plan/coverage.py` takes a file to be open from its first added packet to its last, or from a midnight that it crosses. That includes a hole in its middle or at that midnight. Both files then seem open for three hours, or for half of the tap's time, so the tap is given two writers.
- **Fix:** A file and those that have packets from its middle are joined into one, as appends are. Their hours add up to the whole file's, so no time of a hole is needed. A file doesn't go on to a midnight that is in a hole. A first attempt parted a file at its holes, but a receipt has no times of a hole within one hour.
- **Cost:** None.
- **Test:** `test_a_part_before_its_whole_file_makes_no_gap` in `tests/client/test_odd_overlaps.py`.
