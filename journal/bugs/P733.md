# P733: A followed restart on a quiet link behind a mirror counts its whole overlap twice

- **Found by** an independent tester of the fixes to counting. Release 0.8.0 is exact, since this came with a wider rule for [P703](P703.md).
- **How it showed:** A mirror gave each packet twice, 12 µs apart, and a packet came every four seconds. A watcher followed both files of a restart, which had 20 seconds in common and stamps 1 µs apart. All was acknowledged with no message, and the day had 824 packets for 812. It was exact when the common packets were written all at once. It takes no fault.
- **Promise:** A restarted writer's overlapping files count each packet once (docs/taps.md). Only an overlap of up to 10 ms may pass for a rotation (docs/captures.md).
- **Cause:** Two appends are judged by themselves, and each pair has only microseconds in common. They have no other frames, so `_chances` gives 1 for a frame that comes four times, and `are_parted_copies` takes them for a rotation. No run becomes known, so the next two appends fare the same.
- **Fix:** That rule is undone. See [P703](P703.md).
- **Test:** `test_a_followed_restart_on_a_quiet_mirrored_link_counts_once` in `tests/client/test_rotating_writers.py`. With that rule it counts 824 packets for 812.
