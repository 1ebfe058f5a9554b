# J301: A restarted writer's short overlap counts twice

- **Found by** the project's own records, and shown by an independent tester of captures.
- **How it showed:** Half a second of overlap gave 600,500 packets for 600,000, with no word of it.
- **Cause:** An overlap of up to 2 s was read only if both samples had one of its packets.
- **Fix:** Such files are read, and the common run is left out of the later one: see [overlapping files](../overlapping-files.md).
- **Cost:** A reading of both files wherever two of a tap touch. An overlap with a file that has gone is [refused](H603.md).
- **Still open:** An overlap of a few packets with one timestamp counts twice. So does an unsampled one with a file that has gone, if it takes under 1 ms, or that file's last packet (or its first) was dropped, stamped over 50 µs apart, or is a broadcast, a flood's or followed by strays. Marks of more packets at each end would narrow that for files taken from then on, at a cost in every receipt, and can't end it.
- **Test:** `tests/client/test_overlaps.py` and `tests/client/test_overlaps_read.py`. The last case has the expected failure `test_an_overlap_that_lacks_the_last_packet_of_a_file_that_has_gone_does_not_count_twice` in `tests/client/test_overlaps_with_lost_copies.py`.
- **Redefined, and not mended,** by [the rule that counts records](../counting-records.md): the frames still count twice, as two records. Its test has gone.
