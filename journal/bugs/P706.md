# P706: A quiet link's restart under another pattern of names counts twice

- **Found by** an independent tester of the fixes to counting. Release 0.8.0 is exact, since this came with the fix of [J501](J501.md).
- **How it showed:** A writer was replaced by one with another pattern of names, and stopped four minutes later. Both rotated every minute, and stamped a packet every five seconds 1 µs apart. The files were sent in the order of their times. Every one was acknowledged, and the day had 168 packets for 150, with no message. It was exact with one pattern, and also when one `send` was given all the files.
- **Promise:** A restarted writer's overlapping files count each packet once (docs/taps.md). For a change of names, docs/captures.md and the cost of J501 warn only of refused files.
- **Cause:** Once each pattern has rotated twice, `writers_of` in `plan/writers.py` gives `LASTING`, so a run with different stamps isn't left out. Nor is the file refused, since `are_shared` in `plan/matching.py` needs eight frames and each pair of files has six in common.
- **Fix:** In part. Between lasting writers, a whole run of two or more unicast frames refuses the file, as a longer one does. The case that showed it then has one file refused, and the right count.
- **Still open:** Release 0.8.0 took that file. Leaving such short runs out would restore that, but would lose the packets of two quiet interfaces, as in J501. A run of one packet still counts twice.
- **Test:** `test_a_quiet_restart_under_a_new_name_does_not_count_twice` in `tests/client/test_rotating_writers.py`, with the refusal as an expected failure.
- **Ended** by [the rule that counts records](../counting-records.md). `tests/client/test_scenes.py` and `test_copies_and_merges.py` replace its test.
