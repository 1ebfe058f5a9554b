# D313: A shortened silence of a day that was taken back never reaches the archive

- **Found by** a review of the code.
- **How it showed:** The archive's readers went on missing the day's gaps.
- **Cause:** The test for "unchanged since it was taken back" left silences out.
- **Fix:** That test is gone. Such a day gets an entry of its own, with the cluster's caveats and the old blobs.
- **Cost:** One small entry for each day.
- **Test:** `test_a_silence_that_is_undone_brings_the_gaps_back_here_and_in_the_archive` in `tests/site/test_expired_days.py`.
