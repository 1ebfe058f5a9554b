# H302: `--silence 0` doesn't bring back the gaps of a day that was taken back

- **Found by** an independent tester of recorded histories.
- **How it showed:** A day that lacked eight hours had no caveat after its tap's silence was undone.
- **Cause:** A silence of 0 meant both "undone" and "never set", so the archive's stood.
- **Fix:** A tap's record says whether one was set. A 0 that 0.7.0 stored counts as never set.
- **Cost:** None.
- **Test:** `test_a_silence_that_is_undone_brings_the_gaps_back_here_and_in_the_archive` in `tests/site/test_expired_days.py`.
