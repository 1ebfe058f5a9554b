# J301: A restarted writer's short overlap counts twice

- **Found by** the project's own records, and shown by an independent tester of captures.
- **How it showed:** Half a second of overlap gave 600,500 packets for 600,000, with no word of it.
- **Cause:** An overlap of up to 2 s was read only if both samples had one of its packets.
- **Fix:** Such files are read, and the common run is left out of the later one: see [overlapping files](../overlapping-files.md).
- **Cost:** A reading of both files wherever two of a tap touch. An overlap of a few packets with one timestamp, or an unsampled brief one with a file that has gone, still counts twice.
- **Test:** `tests/client/test_overlaps.py` and `tests/client/test_overlaps_read.py`. The last case has the expected failure `test_a_brief_overlap_with_a_file_that_has_gone_does_not_count_twice`.
