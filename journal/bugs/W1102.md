# W1102: A spool that is full for under three seconds is told to no reader

- **Found by** an independent tester.
- **How it showed:** Thousands of a flood's packets were lost, and recording was back within 3 s. Only the recorder's log said so.
- **Cause:** Readers hear of a loss only as a gap between files, or as drops that a capture states. The pause is below the bounds of a gap, and tcpdump's files can state nothing.
- **Fix:** **Open.** A torn last record would be a sign, but a failed write may also fall between two records, and early copies are torn too. The recorder's own word would have to reach the day's receipts, which is a new record.
- **Test:** `test_readers_are_told_of_a_short_pause_after_a_torn_file` in `tests/client/test_full_spool.py`, an expected failure.
