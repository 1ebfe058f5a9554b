# J314: A sound file that overlaps the last one is refused whole

- **Found by** the project's own records.
- **How it showed:** A file that began with the last four seconds of the one before was refused, and the day lacked it. A test of the project required that.
- **Cause:** A file could only be taken or refused whole.
- **Fix:** The common run is left out: see [overlapping files](../overlapping-files.md).
- **Cost:** An overlap with another filter or snap length, or with another tap's file or one that has gone, is still refused. So is one of files that begin with 100 equal fillers, which pass for one file. An early first packet is now a gap, as a drop is ([P442](P442.md)).
- **Test:** `test_a_restarted_writers_overlap_counts_once` and `test_random_slices_of_a_stream_with_strays_count_as_the_stream` in `tests/client/test_overlaps.py`.
- **Ended** by [the rule that counts records](../counting-records.md). `tests/client/test_scenes.py` and `test_copies_and_merges.py` replace its test.
