# D307: A stray time hides a lost file

- **Found by** a review of the code.
- **How it showed:** With one packet two hours late in the file before it, a lost hour's file left no gap.
- **Cause:** The file covered all the time up to its stray.
- **Fix:** As [P305](P305.md). Coverage also tells files apart by their first 100 packets, or by their first packet and first real second ([D308](D308.md)).
- **Cost:** A wrong time in the hour next to a file's own still stretches it.
- **Test:** `test_a_stray_hides_no_lost_file` and `test_files_that_begin_with_one_filler_hide_no_lost_file` in `tests/client/test_stray_times.py`.
