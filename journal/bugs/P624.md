# P624: An old writer that is stopped over ten minutes late gets the new one's file refused

- **Found by** an independent tester of the fixes to counting.
- **How it showed:** Two writers with one pattern of names rotated every five minutes, and stamped their packets 1 µs apart. The old one was stopped 12 minutes after the new one began. The new one's file of that moment was refused, with the packets that only it had, so the day had 8,400 of 10,200. The code before [telling writers apart](../telling-writers-apart.md) was exact. Release 0.7.0 joins no such overlap.
  The recorded check also met it at the restart after such a long overlap, though that restart's own overlap was ten seconds.
- **Promise:** A restarted writer's overlapping files count each packet once (docs/taps.md). The limit of ten minutes is in docs/captures.md, under two interfaces.
- **Cause:** `Writers.LASTING` in `plan/writers.py` lets only runs with equal times join, even if neither writer has a packet of its own in them.
  The next restart was refused because the files before and after the long overlap passed for one writer's rotations.
- **Fix:** In part. A run ends where the other file has packets between two such files, so the next restart counts once.
- **Still open:** The overlap of over ten minutes itself. When the file comes, the day has byte for byte the files of two threads that are named alike and each get every packet ([J501](J501.md)). Joining it would make those silently short for ever, so the refusal stays, and no fix is left to try.
- **Tests:** `test_a_long_overlap_does_not_cost_the_next_restart_its_file` in `tests/client/test_telling_writers_apart.py`. `tests/finds/core/p624_a_writer_that_is_stopped_late_costs_the_next_file.py` is expected to fail.
- **Ended** by [the rule that counts records](../counting-records.md). `tests/client/test_scenes.py` and `test_copies_and_merges.py` replace its test.
