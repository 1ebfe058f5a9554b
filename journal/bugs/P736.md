# P736: A followed restart with one common packet behind a mirror can have the new file refused

- **Found by** an independent tester of the fixes to counting. Release 0.8.0 is exact, since this came with a wider rule for [P703](P703.md).
- **How it showed:** A mirror gave each packet twice, and one came every four seconds. A watcher followed both files of a restart, which had one packet's two copies in common, with equal stamps. For 7 of 160 such taps the new writer's file was refused, also once it was closed, because it "shares packets" with the old one, "whose other packets are in files that have been counted too". The message advises deleting the day. A later `send` by hand took the file. None of 120 taps was wrong just before that rule, and none of 80 in release 0.8.0. It takes no fault.
- **Promise:** A restarted writer's overlapping files count each packet once (docs/taps.md).
- **Cause:** Not traced. It is probably that of [P733](P733.md): two appends pass for a rotation, so no run is noted, and the rule for merges then finds their common packets.
- **Fix:** That rule is undone. See [P703](P703.md).
- **Test:** `test_a_followed_restart_is_not_refused_if_its_overlap_is_one_mirrored_packet` in `tests/client/test_rotating_writers.py`. It sends the appends in four fixed orders and sizes, with no watcher. That rule refuses all four, and one with this message.
