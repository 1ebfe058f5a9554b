# P734: A restart on a quiet link that repeats frames counts its one common exchange twice

- **Found by** an independent tester of the fixes to counting. Release 0.8.0 is exact, since this came with a wider rule for [P703](P703.md).
- **How it showed:** A mirror gave each packet exactly twice, and one came every ten seconds. Both closed files of a restart had both copies of one packet, and the day had 242 packets for 240, with no message. Of 150 random quiet links whose writers overlapped for 1 to 10 seconds, 22 that release 0.8.0 got right counted 2 to 10 packets twice.
- **Promise:** An overlap counts once if its frames are clearly more frequent than a rotation would leave in both files (docs/captures.md). Here one came four times, and every other twice.
- **Cause:** The common time is that of the packets, so it is under 1 ms however long the writers overlapped. For one frame, `are_parted_copies` asks for a chance of 1 in 76, which takes about 300 packets within the 256 s that are read on each side.
- **Fix:** That rule is undone. See [P703](P703.md).
- **Test:** `test_an_overlap_of_one_mirrored_packet_on_a_quiet_link_counts_once` in `tests/client/test_rotating_writers.py`. With that rule it counts 242 packets for 240.
