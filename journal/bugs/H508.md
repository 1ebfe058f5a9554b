# H508: A file with a large hole passes for a quiet one, and hides the loss of its neighbour

- **Found by** an independent tester of the core. Release 0.7.0 has no holes.
- **How it showed:** A tap has one packet a second, and rotates every five minutes. It sent all but the outer 10 s of its file of 11:55, and then all its files but that of 12:00. The day was published with no gap, though 300 packets are missing. If the part comes last, readers are told of the gap from 12:00 to 12:05.
- **Promise:** A stretch that no file covers is a gap if over 20 packets were due there (docs/caveats.md), in any order of arrival.
- **Cause, before the fix:** `Coverage.adding` in `plan/coverage.py` takes a file's packets from the hours that its receipt adds, while its time includes a hole in its middle. So the file seems to have had 20 packets in five minutes, and `plan/stretches.py` goes by the slower neighbour. [H501](H501.md) has the same root.
- **Fix:** That of H501: the joined file has all its packets, and so its true pace.
- **Cost:** None.
- **Test:** `test_parts_before_their_whole_file_hide_no_lost_neighbour` in `tests/client/test_odd_overlaps.py`.
