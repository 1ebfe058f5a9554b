# W1102: A spool that is full for under three seconds is told to no reader

- **Found by** an independent tester.
- **How it showed:** Thousands of a flood's packets were lost, and recording was back within 3 s. Only the recorder's log said so.
- **Cause:** Readers hear of a loss only as a gap between files, or as drops that a capture states. The pause is below the bounds of a gap, and tcpdump's files can state nothing.
- **Fix:** After each pause the recorder writes a pcapng file with no packets, which states drops: all that the interface carried since the last packet that is known to be written. Days now take the statistics of such files, so no new record was needed, and the word outlasts an outage like any capture. Readers get it as "up to".
- **Cost:** A pause in which the interface carried only the tap's own uploads is told too.
- **Tests:** `test_readers_are_told_of_a_short_pause_of_the_recorder` in `tests/client/test_full_spool.py`, and the first two of `tests/ops/test_recorder.py`, with a real tcpdump. The expected failure had asked for a caveat from a torn file alone, which early copies have too.
