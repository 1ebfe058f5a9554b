# P524: Two writers that rotate at the same packet cost the new writer a whole file

- **Found by** an independent tester of the fixes to counting.
- **How it showed:** `tcpdump -G` rotates at the first packet after its period, so on a quiet link two writers can rotate at the same one though they were started seconds apart. That happened unstaged to one of 30 restarted tcpdumps under a watcher, and a sound file was refused. If the old writer is then stopped, its short file comes first, and the new writer's is refused whole: the script's day has 1,030 of 2,000 packets. Release 0.7.0 refuses such a file too. If the two have under eight packets in common, those count twice with no message instead: another real restart gained six.
- **Promise:** A restarted writer's overlap counts once, and costs no file ([J314](J314.md)). docs/captures.md excepts files that begin with the same packet, and [J501](J501.md) has a like cost, but the code assumes that no restart gives such files.
- **Cause:** `Matching.is_telling` in `plan/matching.py` accepts no difference of stamps if `_begin_together`, even if one file goes on long after the other, and the two files before them are known to overlap.
- **Suggested fix:** Take such files for a restart if one ends long before the other, or if their predecessors have a run in common.
- **Fix:** Files that begin together may be stamped apart if the day has two overlapping files of their tap that ended together, within the hour before. That one file is longer isn't taken for a sign, since followed threads that each get every packet look so too. The fix wasn't tried with real writers, or by an independent tester.
- **Still open:** The same files, if they come before those two. They then pass for such threads.
- **Test:** `test_two_writers_may_rotate_at_one_packet` in `tests/client/test_rotating_writers.py`, which also has expected failures for what is open.
- **Ended** by [the rule that counts records](../counting-records.md). `tests/client/test_scenes.py` and `test_copies_and_merges.py` replace its test.
