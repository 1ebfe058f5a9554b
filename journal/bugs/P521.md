# P521: A writer's short last file counts twice, if it lies within its successor's

- **Found by** an independent tester of the fixes to counting.
- **How it showed:** An old writer rotated once more after its successor had started, and was then stopped. Behind a mirror that gives each packet twice, and with stamps 1 µs apart, a cluster published 60,300 of 60,000 packets, with no message. `build` does the same. With no mirror, a last file of six packets counted twice, and one of 40 didn't. The files were made: ten such restarts of real tcpdumps were right, and so were made files in which 15% of the stamps are equal. With 1%, two of eight were wrong. Release 0.7.0 counts the whole overlap twice.
- **Promise:** A part of a file counts once with the whole, though each writer stamps a packet itself (docs/captures.md).
- **Cause:** By reading: `collation` in `plan/overlaps.py` leaves an unsampled file that lies well within another to `plan/sharing.py`. There `are_found` wants the same microsecond, or else eight probes whose bytes come just once or at the same index.
- **Suggested fix:** Collate such a file within a tap, or let a search there match times within `SKEW_US`.
- **Fix:** The search that such a file gets anyway now reports a packet that is there within 10 ms, and the two files are then collated. An earlier fix collated them only if one was known to overlap a third, which depended on their order.
- **Cost:** A further reading for a quiet interface whose probes include a broadcast.
- **Test:** `test_a_short_last_file_within_its_successors_counts_once` in `tests/client/test_rotating_writers.py`.
