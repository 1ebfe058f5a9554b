# P624: An old writer that is stopped over ten minutes late gets the new one's file refused

- **Found by** an independent tester of the fixes to counting.
- **How it showed:** Two writers with one pattern of names rotated every five minutes, and stamped their packets 1 µs apart. The old one was stopped 12 minutes after the new one began. The new one's file of that moment was refused, with the packets that only it had, so the day had 8,400 of 10,200. The code before [telling writers apart](../telling-writers-apart.md) was exact. Release 0.7.0 joins no such overlap.
  The recorded check also met it at the restart after such a long overlap, though that restart's own overlap was ten seconds.
- **Promise:** A restarted writer's overlapping files count each packet once (docs/taps.md). The limit of ten minutes is in docs/captures.md, under two interfaces.
- **Cause:** `Writers.LASTING` in `plan/writers.py` lets only runs with equal times join, even if neither writer has a packet of its own in them.
- **Suggested fix:** Join a lasting run that has no drops, or name the limit where docs/taps.md speaks of restarts.
- **Test:** `tests/finds/core/p624_a_writer_that_is_stopped_late_costs_the_next_file.py`.
